#include "bench/output_file.h"

#include <cerrno>
#include <cstring>

namespace reckon::bench {

Result<OutputFile> OutputFile::create(const std::string& path) {
  if (std::FILE* file = std::fopen(path.c_str(), "we")) return OutputFile(path, file);
  return make_error(ErrorCode::IoError, "cannot create {:?}: {}", path, std::strerror(errno));
}

Result<void> OutputFile::append_data(std::string_view data) const {
  // Each stdio call holds the stream's lock.
  if (std::fwrite(data.data(), 1, data.size(), file_.get()) == data.size() &&
      std::fflush(file_.get()) == 0) {
    return {};
  }
  return make_error(ErrorCode::IoError, "cannot write {:?}: {}", path_, std::strerror(errno));
}

}  // namespace reckon::bench
