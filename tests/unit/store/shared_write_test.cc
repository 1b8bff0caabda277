// Large data that the log writes from the buffer in which it arrived.

#include "common/result.h"
#include "runtime/buffer_pool.h"
#include "runtime/deferred_check.h"
#include "store/log/batch_buffer.h"
#include "store/log/block_checksums.h"
#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

class SharedWriteTest : public SimulatedStoreTest {
 protected:
  // Returns a copy of `data` at `offset` in a pooled buffer.
  Bytes copy_into_pool(const Bytes& data, size_t offset) {
    const auto buffer = pool_.allocate_buffer(offset + data.size());
    data.view().copy(&buffer[offset], data.size());
    return {buffer, {&buffer[offset], data.size()}};
  }

  StoredObject make_pooled_object(size_t offset, size_t size, size_t metadata_size = 0) {
    ++last_sequence_;
    StoredObject object = make_test_object(std::to_string(last_sequence_), last_sequence_, size);
    object.data = copy_into_pool(object.data, offset);
    object.metadata = Bytes::from_string(std::string(metadata_size, 'm'));
    precompute_block_checksums(object.data);
    return object;
  }

  BufferPool pool_{simulation.add_machine("pool").start_process(make_test_key(Role::Node))};
  Sequence last_sequence_ = 0;
};

TEST_F(SharedWriteTest, BufferCopiesOnlyThePartialSectorsOfSharedData) {
  const Bytes data = copy_into_pool(make_test_object("key", 1, 100'000).data, 77);
  const auto buffer = std::make_shared<BatchBuffer>();
  buffer->reserve_bytes(File::kSectorSize, 0);
  buffer->append_copy("header");
  EXPECT_EQ(buffer->get_alignment_gap(1, data), 70);
  buffer->append_zeros(71);
  buffer->append_shared(data);
  buffer->append_zeros(round_up_to_sector(buffer->size()) - buffer->size());
  EXPECT_EQ(buffer->get_copied_size(), 2 * File::kSectorSize);

  std::string contents;
  for (const Bytes& part : BatchBuffer::get_parts(buffer)) {
    EXPECT_EQ((reinterpret_cast<uintptr_t>(part.data()) | part.size()) % File::kSectorSize, 0);
    contents += part.view();
  }
  EXPECT_TRUE(contents.substr(77, data.size()) == data.view());
  for (const size_t offset : {size_t{0}, size_t{4095}, size_t{98'000}, contents.size()}) {
    EXPECT_TRUE(buffer->copy_range(offset, 9000).view() == contents.substr(offset, 9000));
  }
}

TEST_F(SharedWriteTest, ObjectsAtAnyAlignmentAreReadBeforeAndAfterARestart) {
  options.max_segment_bytes = options.checkpoint_interval_bytes = 64 * kMiB;
  ASSERT_TRUE(restart_store());
  std::vector<StoredObject> objects;
  // With the larger metadata, the padding lengthens the encoded size of the record.
  for (const size_t metadata_size : {0, 14'000}) {
    for (const size_t offset : {0, 1, 200, 2048, 4095}) {
      objects.push_back(commit_object(make_pooled_object(offset, 300'000 + offset, metadata_size)));
      EXPECT_TRUE(has_object(objects.back()));
    }
  }
  sync_changes();
  ASSERT_TRUE(restart_store());
  for (const StoredObject& object : objects) {
    EXPECT_TRUE(has_object(object));
    EXPECT_EQ(read_object(kTestPg, object.key, {250'000, 9})->data, object.data.slice(250'000, 9));
  }
}

TEST_F(SharedWriteTest, DataThatChangesInMemoryAfterItsArrivalIsCorrupt) {
  const StoredObject object = make_pooled_object(50, 300'000);
  const_cast<char*>(object.data.data())[100'000] ^= 1;
  commit_object(object);
  sync_changes();
  EXPECT_TRUE(has_error_code(read_object(kTestPg, object.key), ErrorCode::Corrupt));
}

TEST_F(SharedWriteTest, ChecksumsOfThePrimaryDetectDamageOnTheWayToAMember) {
  const auto replicate_object = [&](char damage, size_t checksums_size) {
    StoredObject object = make_pooled_object(50, 300'000);
    const std::string checksums(find_precomputed_checksums(object.data).substr(0, checksums_size));
    object.data = copy_into_pool(object.data, 70);
    const_cast<char*>(object.data.data())[100'000] ^= damage;
    adopt_block_checksums(object.data, checksums);
    commit_object(object);
    sync_changes();
    return read_object(kTestPg, object.key);
  };
  EXPECT_TRUE(replicate_object(0, SIZE_MAX));
  EXPECT_TRUE(has_error_code(replicate_object(1, SIZE_MAX), ErrorCode::Corrupt));
  EXPECT_TRUE(replicate_object(0, kBlockChecksumSize));
}

TEST_F(SharedWriteTest, LargeCachedCopyThatWasDamagedInMemoryIsReadFromTheLogAgain) {
  const StoredObject object = put_object("key", 300'000);
  sync_changes();
  ASSERT_TRUE(has_object(object) && has_object(object));
  const_cast<char*>(read_object(kTestPg, object.key)->data.data())[299'999] ^= 1;
  ASSERT_EQ(get_store().get_statistics().object_cache_hit_count, 1);
  EXPECT_TRUE(has_object(object));
  EXPECT_EQ(get_store().get_statistics().object_cache_hit_count, 1);
}

TEST_F(SharedWriteTest, DeferredCheckFindsDamageInTheCacheAndEvictsIt) {
  const StoredObject object = put_object("key", 300'000);
  sync_changes();
  ASSERT_TRUE(has_object(object) && has_object(object));
  const Bytes data = try_read_object(kTestPg, object.key, {5, 250'000})->data;
  ASSERT_TRUE(data == object.data.slice(5, 250'000));
  EXPECT_TRUE(run_deferred_check(data, data.view()));
  for (const size_t offset : {0, 65'000, 249'999}) {
    const_cast<char*>(data.data())[offset] ^= 1;
    EXPECT_FALSE(run_deferred_check(data, data.view().substr(offset, 1)));
    EXPECT_TRUE(run_deferred_check(data, data.view().substr(100'000, 65'000)));
  }
  EXPECT_TRUE(try_read_object(kTestPg, object.key) == object);
  EXPECT_EQ(get_store().get_statistics().object_cache_hit_count, 1);
  EXPECT_TRUE(get_store().list_corrupt_objects(10).empty());
}

TEST_F(SharedWriteTest, VerificationOfALargeManifestIsNeverDeferred) {
  StoredObject manifest = make_test_object("key", 1, 300'000);
  manifest.info.kind = ObjectKind::Manifest;
  commit_object(manifest);
  sync_changes();
  ASSERT_TRUE(has_object(manifest) && has_object(manifest));
  const_cast<char*>(try_read_object(kTestPg, manifest.key)->data.data())[200'000] ^= 1;
  ASSERT_EQ(get_store().get_statistics().object_cache_hit_count, 1);
  EXPECT_TRUE(try_read_object(kTestPg, manifest.key, {.length = 0}) == manifest);
}

TEST_F(SharedWriteTest, ReadBeyondItsLengthLimitDoesNotReadTheLog) {
  const StoredObject object = commit_object(make_pooled_object(0, 300'000, /*metadata_size=*/9));
  sync_changes();
  EXPECT_TRUE(read_object(kTestPg, object.key, {.length = 0})->metadata == object.metadata);
  disk.get_options().is_offline = true;
  EXPECT_TRUE(read_object(kTestPg, object.key, {.length_limit = 299'999}) ==
              (StoredObject{object.key, object.info}));
}

TEST_F(SharedWriteTest, PrecomputedChecksumsApplyOnlyToTheirExactRange) {
  const Bytes data = make_pooled_object(50, 300'000).data;
  std::string expected(get_block_checksums_size(data.size()), '\0');
  compute_block_checksums(data.view(), expected.data());
  EXPECT_EQ(find_precomputed_checksums(data), expected);
  for (const Bytes& other :
       {data.slice(1), data.slice(0, 299'999), Bytes::copy_from(data.view())}) {
    EXPECT_EQ(find_precomputed_checksums(other), "");
  }
}

}  // namespace
}  // namespace reckon
