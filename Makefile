BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
CONFIGURE = cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)

.PHONY: build build-tests test format clean

build:
	scripts/install-packages.sh build
	$(CONFIGURE)
	cmake --build $(BUILD_DIRECTORY) --target reckon

build-tests:
	scripts/install-packages.sh build test
	$(CONFIGURE) -DRECKON_BUILD_TESTS=ON
	cmake --build $(BUILD_DIRECTORY)

test: build-tests
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $$(nproc)

format:
	git ls-files '*.cc' '*.h' | xargs clang-format-19 -i

clean:
	rm -rf build build-*
