// Tests of reckon::Client with the key in RECKON_NARROW_CONFIG, which may read and create the
// objects "own/*". test_narrow_keys.py runs them.

#include <gtest/gtest.h>

#include "reckon/client.h"
#include "simulation/runtime/outcome_name.h"

namespace reckon {
namespace {

class NarrowKey : public testing::Test {
 protected:
  static constexpr std::string_view kPool = "default";

  static std::unique_ptr<Client> open_client(const char* variable_name) {
    const char* const config_path = std::getenv(variable_name);
    return Client::open(config_path != nullptr ? config_path : "").value();
  }

  Result<Version> write_part(Client& client, const MultipartUpload& upload) const {
    const auto writer = client.open_part_writer(upload, 1);
    if (const Result<void> written = writer->write(data_); !written) {
      return tl::unexpected(written.error());
    }
    return writer->finish();
  }

  const std::unique_ptr<Client> wide_ = open_client("RECKON_CONFIG");
  const std::unique_ptr<Client> narrow_ = open_client("RECKON_NARROW_CONFIG");
  const Bytes data_ = Bytes::from_string(std::string(2'500'000, 'x'));
};

TEST_F(NarrowKey, CompletesItsOwnUploadOnce) {
  const MultipartUpload upload = narrow_->create_upload(kPool, "own/parts").value();
  ASSERT_EQ(get_outcome(write_part(*narrow_, upload)), "ok");
  ASSERT_EQ(get_outcome(write_part(*narrow_, upload)), "ok");
  EXPECT_EQ(narrow_->list_parts(upload).value().size(), 1);
  EXPECT_EQ(narrow_->list_uploads(kPool, "own/parts").value().size(), 1);
  const Version version = narrow_->complete_upload(upload, {{1}}).value();
  EXPECT_EQ(narrow_->complete_upload(upload, {{1}}).value(), version);

  const MultipartUpload replacement = narrow_->create_upload(kPool, "own/parts").value();
  ASSERT_EQ(get_outcome(write_part(*narrow_, replacement)), "ok");
  EXPECT_EQ(get_outcome(narrow_->complete_upload(replacement, {{1}})), "access_denied");
  EXPECT_EQ(get_outcome(narrow_->abort_upload(replacement)), "ok");
  EXPECT_EQ(get_outcome(narrow_->remove(kPool, "own/parts")), "access_denied");
  const Object object = narrow_->get(kPool, "own/parts").value();
  EXPECT_EQ(object.stat.version, version);
  EXPECT_TRUE(object.data == data_);
}

TEST_F(NarrowKey, CannotChangeTheUploadsOfOtherKeys) {
  for (const std::string_view key : {"other", "own/shared"}) {
    const MultipartUpload upload = wide_->create_upload(kPool, key).value();
    ASSERT_EQ(get_outcome(write_part(*wide_, upload)), "ok");
    EXPECT_EQ(get_outcome(narrow_->list_parts(upload)), key == "other" ? "access_denied" : "ok");
    EXPECT_EQ(get_outcome(write_part(*narrow_, upload)), "access_denied");
    EXPECT_EQ(get_outcome(narrow_->complete_upload(upload, {{1}})), "access_denied");
    EXPECT_EQ(get_outcome(narrow_->abort_upload(upload)), "access_denied");
    EXPECT_EQ(get_outcome(wide_->complete_upload(upload, {{1}})), "ok");
  }
  EXPECT_EQ(get_outcome(narrow_->create_upload(kPool, "other")), "access_denied");
  EXPECT_EQ(get_outcome(narrow_->list_uploads(kPool, "")), "access_denied");
}

}  // namespace
}  // namespace reckon
