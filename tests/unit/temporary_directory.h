#pragma once

#include <cstdlib>
#include <filesystem>

#include "common/assertion.h"

namespace reckon {

// A new directory that is removed, with its contents, on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "reckon-test-XXXXXX";
    RECKON_ASSERT(::mkdtemp(pattern.data()) != nullptr, "mkdtemp failed on {}", pattern);
    path_ = pattern;
  }

  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace reckon
