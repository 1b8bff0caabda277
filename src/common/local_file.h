#pragma once

// Files that a user names on the command line. "-" is the standard input or output, and a path
// such as /dev/stdout or /dev/fd/3 continues at the offset of that descriptor. Output to a
// descriptor of another process, as in /proc/1/fd/1, is appended to its file.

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

class OutputFile {
 public:
  explicit OutputFile(std::string path) : path_(std::move(path)) {}
  ~OutputFile();

  // Discards any existing content now.
  Result<void> open_in_place();
  // A regular file changes only in commit(), and atomically. A pipe or device is written in place.
  // Installs signal handlers that remove the temporary file, so a process may have only one.
  Result<void> open_for_replacement();
  // Appends `data` in one piece, and flushes it. Thread-safe.
  Result<void> write(std::string_view data);
  // Closes the file.
  Result<void> commit();

 private:
  std::string path_;
  // Empty if the file is written in place or has been committed.
  std::string temporary_path_;
  FilePointer file_{nullptr, std::fclose};
};

}  // namespace reckon
