#pragma once

// The FILE argument of `put` and `get`. "-" is the standard input or output.

#include <cstdio>
#include <memory>

#include "common/result.h"
#include "reckon/bytes.h"

namespace reckon {

using FilePointer = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

class InputFile {
 public:
  static Result<InputFile> open(const std::string& path);

  // Returns 0 if the size is not known in advance.
  uint64_t get_size() const;
  // Returns fewer than `max_size` bytes only at the end of the file.
  Result<Bytes> read(size_t max_size);

 private:
  InputFile(std::string path, FilePointer file) : path_(std::move(path)), file_(std::move(file)) {}

  std::string path_;
  FilePointer file_;
};

// A regular file changes only in commit(), and atomically. A pipe or device is written directly.
class OutputFile {
 public:
  explicit OutputFile(std::string path) : path_(std::move(path)) {}
  ~OutputFile();

  Result<void> open();
  Result<void> write(std::string_view data);
  Result<void> commit();

 private:
  std::string path_;
  // Empty if the file is written directly or has been committed.
  std::string temporary_path_;
  FilePointer file_{nullptr, std::fclose};
};

}  // namespace reckon
