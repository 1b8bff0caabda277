BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
CTEST_OPTIONS ?=
PYTEST_OPTIONS ?=
SEED_COUNT ?= 10000
FUZZ_RUN_COUNT ?= 200000
JOB_COUNT ?= $(shell nproc)

# Debian's interpreter, which sees the python3-* packages.
PYTHON = /usr/bin/python3
CONFIGURE = cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)
BUILD = cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT)
export TSAN_OPTIONS ?= suppressions=$(CURDIR)/tests/tsan-suppressions.txt

.PHONY: build build-tests build-next-release build-previous-release package wheel demo test \
    test-unit test-simulation test-cluster test-mutations fuzz lint format clean

build:
	scripts/install-packages.sh build
	$(CONFIGURE)
	$(BUILD) --target reckon

build-tests:
	scripts/install-packages.sh build test
	$(CONFIGURE) -DRECKON_BUILD_TESTS=ON
	$(BUILD)

# A stand-in for the next release, for the rolling upgrade test.
build-next-release:
	scripts/install-packages.sh build
	$(PYTHON) tests/cluster/write_next_release.py $@/source
	cmake -S $@/source -B $@ -G Ninja --log-level=WARNING
	cmake --build $@ --parallel $(JOB_COUNT) --target reckon

# Release 0.4 from this repository's history, for the rolling upgrade tests.
PREVIOUS_RELEASE_COMMIT = 405c2df
build-release-0.4/reckon:
	scripts/install-packages.sh build test
	mkdir -p $(@D)/source
	git archive $(PREVIOUS_RELEASE_COMMIT) | tar --extract --directory $(@D)/source
	cmake -S $(@D)/source -B $(@D) -G Ninja --log-level=WARNING -DRECKON_BUILD_TESTS=ON \
	    -DCMAKE_UNITY_BUILD=ON
	cmake --build $(@D) --parallel $(JOB_COUNT) --target reckon_python
	cmake --build $(@D) --parallel $(JOB_COUNT) --target reckon

build-previous-release: build-release-0.4/reckon

package: build
	$(BUILD) --target reckon_shared reckon_completion reckon_copyright
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B dist
	rm -r dist/_CPack_Packages

wheel:
	scripts/install-packages.sh build
	$(PYTHON) -m pip wheel --no-index --wheel-dir dist .

demo: build
	scripts/demo.sh $(BUILD_DIRECTORY)/reckon

test: test-unit test-simulation test-cluster

test-unit: build-tests
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $(JOB_COUNT) \
	    --timeout 1200 $(CTEST_OPTIONS)

test-simulation: build-tests
	$(BUILD_DIRECTORY)/reckon_simulator --seed 1 --count $(SEED_COUNT) --jobs $(JOB_COUNT)
	$(BUILD_DIRECTORY)/reckon_simulator --deployment-faults --seed 1 \
	    --count $$((($(SEED_COUNT) * 15 + 99) / 100)) --jobs $(JOB_COUNT)

# Each test runs a whole cluster, so it gets four cores.
test-cluster: build-tests build-next-release build-previous-release
	RECKON_BUILD_DIRECTORY=$(BUILD_DIRECTORY) $(PYTHON) -m pytest tests \
	    --numprocesses $$((($(JOB_COUNT) + 3) / 4)) $(PYTEST_OPTIONS)

test-mutations:
	scripts/install-packages.sh build test
	JOB_COUNT=$(JOB_COUNT) tests/mutations/run.sh

# Each input of client_request_fuzzer runs a whole cluster, so it gets fewer.
fuzz: BUILD_DIRECTORY = build-fuzz
fuzz:
	scripts/install-packages.sh build test
	$(CONFIGURE) -DRECKON_BUILD_TESTS=ON -DRECKON_SANITIZERS=address,undefined,fuzzer-no-link
	$(BUILD) --target fuzzers
	cd $(BUILD_DIRECTORY)/tests/fuzz && { \
	    printf './%s_fuzzer -runs=$(FUZZ_RUN_COUNT)\n' frame message map store_log paxos_log \
	        tls_record s3_parser datagram; \
	    echo ./client_request_fuzzer -len_control=0 -runs=$$(($(FUZZ_RUN_COUNT) / 200)); \
	} | xargs --max-procs $(JOB_COUNT) -I {} sh -c '{} -seed=1 -verbosity=0 -print_funcs=0'

lint: build-tests
	git ls-files '*.cc' '*.h' | xargs clang-format-19 --dry-run --Werror
	$(PYTHON) -m flake8
	git ls-files '*.py' '*.pyi' ':!tests' | xargs --no-run-if-empty $(PYTHON) -m mypy --strict
	git ls-files '*.sh' .ci/run 'deploy/debian/p*' | xargs shellcheck
	cmake -S . -B build-lint -G Ninja --log-level=WARNING -DRECKON_BUILD_TESTS=ON \
	    -DCMAKE_UNITY_BUILD=OFF
	cmake --build build-lint --target reckon_all_messages
	$(PYTHON) scripts/run_clang_tidy.py build-lint $(BUILD_DIRECTORY) --jobs $(JOB_COUNT)

format:
	git ls-files '*.cc' '*.h' | xargs clang-format-19 -i

clean:
	rm -rf build build-*
