// Which record of a version `node extract` and an index rebuild use, if a log has several.

#include "runtime/numbered_files.h"
#include "store/log/version_search.h"
#include "store/log_extractor.h"
#include "store/store_identity.h"
#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

class LogSearchTest : public SimulatedStoreTest {
 protected:
  static std::string get_segment_name(SegmentNumber number) {
    return make_numbered_name(kSegmentFilePrefix, number);
  }

  FileSystem& get_file_system() { return machine.get_process().get_file_system(); }
  RecordCodec make_codec() {
    return RecordCodec(read_any_identity(get_file_system()).value().checksum_salt);
  }

  void stop_store() {
    sync_changes();
    machine.crash(CrashMode::Kill);
    machine.start_process();
  }

  // Logs a discarded entry, and returns another version with its key and sequence number.
  StoredObject discard_entry() {
    get_store().append_entry(kTestPg, make_test_entry(make_test_object("key", 1, 50)));
    get_store().discard_pending(kTestPg);
    StoredObject committed = make_test_object("key", 2, 100);
    committed.info.sequence = 1;
    return committed;
  }

  void write_relocated_copy(StoredObject object, SegmentNumber segment = kFirstRelocationSegment) {
    const Bytes data = std::exchange(object.data, {});
    const LogRecord record = log_record::InsertCopy{kTestPg, std::move(object)};
    const RecordLocation location =
        RecordCodec::compute_location(record, data.size(), {segment, 0});
    std::string contents(location.header_size, '\0');
    make_codec().encode_header(record, data.view(), location, contents.data());
    contents += data.view();
    contents.resize(round_up_to_sector(contents.size()));
    ASSERT_TRUE(replace_file(get_file_system(), get_segment_name(segment), contents));
  }

  void corrupt_last_record(SegmentNumber segment, const StoredObject& object) {
    const std::string name = get_segment_name(segment);
    const size_t offset = disk.take_snapshot().at(name).rfind(object.data.view());
    ASSERT_NE(offset, std::string::npos);
    disk.corrupt_byte(name, offset);
  }

  Result<StoredObject> extract_object(const std::string& key) {
    LogExtractor extractor(kTestPg.pool);
    EXPECT_TRUE(extractor.add_log(get_file_system()));
    return extractor.read_object(key);
  }

  // Returns the segment of the record from which a rebuild would restore the row of `object`.
  std::optional<SegmentNumber> find_restored_segment(const StoredObject& object) {
    const std::set<SegmentNumber> numbers{1, kFirstRelocationSegment};
    SegmentTable::Segments segments;
    for (const SegmentNumber number : numbers) {
      segments[number].file =
          get_file_system().open_file(get_segment_name(number), OpenMode::Existing).value();
    }
    const RecordCodec codec = make_codec();
    BatchReader reader(get_file_system(), segments, codec);
    LogPosition end;
    while (const auto batch = reader.read_batch(end).value()) end = batch->end;
    const auto versions =
        find_logged_versions(reader, numbers, end, {{kTestPg, object.key, object.info.sequence}})
            .value();
    if (versions.empty()) return std::nullopt;
    return versions.begin()->second.location.position.segment;
  }
};

TEST_F(LogSearchTest, UsesTheRelocatedCopyOfACorruptOriginal) {
  const StoredObject object = put_object("key", 100);
  stop_store();
  write_relocated_copy(object);
  corrupt_last_record(1, object);
  EXPECT_TRUE(extract_object(object.key) == object);
  EXPECT_EQ(find_restored_segment(object), kFirstRelocationSegment);
}

TEST_F(LogSearchTest, UsesTheOriginalOfATornRelocatedCopy) {
  const StoredObject object = put_object("key", 100);
  stop_store();
  write_relocated_copy(object);
  corrupt_last_record(kFirstRelocationSegment, object);
  EXPECT_TRUE(extract_object(object.key) == object);
  EXPECT_EQ(find_restored_segment(object), 1);
}

// A full store, or one below feature level 3, relocates to its log.
TEST_F(LogSearchTest, ExtractsTheOriginalOfATornCopyInTheLog) {
  const StoredObject object = put_object("key", 100);
  stop_store();
  write_relocated_copy(object, 2);
  corrupt_last_record(2, object);
  EXPECT_TRUE(extract_object(object.key) == object);
}

TEST_F(LogSearchTest, NeverExtractsADiscardedEntryInsteadOfACorruptCopy) {
  const StoredObject object = discard_entry();
  stop_store();
  write_relocated_copy(object);
  EXPECT_TRUE(extract_object(object.key) == object);
  corrupt_last_record(kFirstRelocationSegment, object);
  EXPECT_TRUE(has_error_code(extract_object(object.key), ErrorCode::Corrupt));
}

TEST_F(LogSearchTest, DiscardedOrUndecidedDeletionHidesNoObject) {
  const StoredObject object = put_object("key", 100);
  const LogEntry deletion = make_test_entry({object.key, {object.info.sequence + 1}});
  get_store().append_entry(kTestPg, deletion);
  get_store().discard_pending(kTestPg);
  get_store().append_entry(kTestPg, deletion);
  stop_store();
  EXPECT_TRUE(extract_object(object.key) == object);
}

// The log of a failed primary ends with entries 1 to 3, and `survivor` has another member's log.
class UndecidedTailTest : public LogSearchTest {
 protected:
  void SetUp() override {
    LogSearchTest::SetUp();
    ASSERT_TRUE(survivor.restart_store());
    if (has_activation_record) start_activation(get_store(), Epoch{1}, /*committed=*/0);
    for (const StoredObject& object : tail)
      get_store().append_entry(kTestPg, make_test_entry(object));
    stop_store();
  }

  static void start_activation(Store& store, Epoch epoch, Sequence committed) {
    store.add_stage(kTestPg, {.activation = {epoch, 1}, .committed = committed});
    store.install_stage(kTestPg, {epoch, 1});
  }

  Result<StoredObject> extract_from_both_logs() {
    survivor.sync_changes();
    EXPECT_TRUE(extractor.add_log(get_file_system()));
    EXPECT_TRUE(extractor.add_log(survivor.machine.get_process().get_file_system()));
    return extractor.read_object(tail[0].key);
  }

  const std::vector<StoredObject> tail{make_test_object("key", 1, 10),
                                       make_test_object("key", 2, 20),
                                       make_test_object("key", 3, 30)};
  SimulatedStoreHarness survivor;
  LogExtractor extractor{kTestPg.pool};
  bool has_activation_record = true;
};

TEST_F(UndecidedTailTest, EndsWhereAnotherWriteHasCommitted) {
  const StoredObject committed = make_test_object("key", 1, 100);
  survivor.get_store().insert_copy(kTestPg, committed);
  EXPECT_TRUE(extract_from_both_logs() == committed);
}

TEST_F(UndecidedTailTest, EndsWhereALaterActivationStarts) {
  start_activation(survivor.get_store(), Epoch{2}, /*committed=*/2);
  EXPECT_TRUE(extract_from_both_logs() == tail[1]);
}

TEST_F(UndecidedTailTest, ContinuesAfterEntriesThatHaveCommitted) {
  survivor.get_store().insert_copy(kTestPg, tail[0]);
  survivor.get_store().insert_copy(kTestPg, tail[1]);
  EXPECT_TRUE(extract_from_both_logs() == tail[2]);
}

// As after compaction has removed the record that started the failed primary's activation.
class UnknownActivationTest : public UndecidedTailTest {
 protected:
  UnknownActivationTest() { has_activation_record = false; }

  const StoredObject acknowledged = make_test_object("key", 1, 100);
};

TEST_F(UnknownActivationTest, TailOfAKnownActivationIsPreferredAndTheKeyIsReported) {
  start_activation(survivor.get_store(), Epoch{2}, /*committed=*/0);
  survivor.get_store().append_entry(kTestPg, make_test_entry(acknowledged));
  EXPECT_TRUE(extract_from_both_logs() == acknowledged);
  EXPECT_TRUE(extractor.is_ambiguous(acknowledged.key));
}

TEST_F(UnknownActivationTest, KeyOfTwoSuchTailsIsReported) {
  survivor.get_store().append_entry(kTestPg, make_test_entry(acknowledged));
  EXPECT_TRUE(extract_from_both_logs());
  EXPECT_TRUE(extractor.is_ambiguous(acknowledged.key));
}

TEST_F(UnknownActivationTest, KeyOfOnlyOneTailIsKept) {
  start_activation(survivor.get_store(), Epoch{2}, /*committed=*/0);
  survivor.get_store().append_entry(kTestPg, make_test_entry(make_test_object("other", 1, 100)));
  EXPECT_TRUE(extract_from_both_logs() == tail[2]);
  EXPECT_EQ(extractor.list_keys().size(), 2);
  EXPECT_FALSE(extractor.is_ambiguous(tail[2].key));
}

TEST_F(UnknownActivationTest, ShorterCopyOfTheTailIsNoConflict) {
  start_activation(survivor.get_store(), Epoch{1}, /*committed=*/0);
  survivor.get_store().append_entry(kTestPg, make_test_entry(tail[0]));
  EXPECT_TRUE(extract_from_both_logs() == tail[2]);
  EXPECT_FALSE(extractor.is_ambiguous(tail[2].key));
}

// The parameter has the number of later batches, and of gaps. Two batches end the log exactly at
// the end of its file, as a truncation would.
class CorruptHeaderTest : public LogSearchTest,
                          public testing::WithParamInterface<std::pair<int, size_t>> {};
INSTANTIATE_TEST_SUITE_P(, CorruptHeaderTest,
                         testing::ValuesIn(std::vector<CorruptHeaderTest::ParamType>{{2, 2},
                                                                                     {3, 1}}));

TEST_P(CorruptHeaderTest, IsReportedInsteadOfExtractingAnOlderVersion) {
  const auto [batch_count, gap_count] = GetParam();
  const StoredObject object = put_object("overwritten", 100);
  sync_changes();
  const StoredObject overwrite = put_object("overwritten", 200);
  for (int count = 0; count < batch_count; ++count) {
    sync_changes();
    put_object("other", 10);
  }
  stop_store();
  const std::string name = get_segment_name(1);
  disk.corrupt_byte(name, disk.take_snapshot().at(name).rfind(overwrite.data.view()) - 1);
  EXPECT_TRUE(has_error_code(extract_object(object.key), ErrorCode::Corrupt));
  EXPECT_THAT(LogExtractor(kTestPg.pool).add_log(get_file_system()).value(),
              testing::SizeIs(gap_count));
}

TEST_F(LogSearchTest, ReportsASegmentWithoutRecordsAndGarbageAtTheEnd) {
  const StoredObject object = put_object("key", 100);
  stop_store();
  const auto count_gaps = [&] {
    return LogExtractor(kTestPg.pool).add_log(get_file_system()).value().size();
  };
  EXPECT_EQ(count_gaps(), 0);
  write_relocated_copy(object, 2);
  ASSERT_TRUE(replace_file(get_file_system(), get_segment_name(1), ""));
  EXPECT_EQ(count_gaps(), 1);
  const std::string name = get_segment_name(2);
  ASSERT_TRUE(replace_file(get_file_system(), name, disk.take_snapshot().at(name) + "garbage"));
  EXPECT_EQ(count_gaps(), 2);
}

TEST_F(LogSearchTest, ReportsATruncatedLastSegment) {
  put_object("key", 100);
  stop_store();
  ASSERT_TRUE(replace_file(get_file_system(), get_segment_name(1), ""));
  const size_t gap_count = LogExtractor(kTestPg.pool).add_log(get_file_system()).value().size();
  EXPECT_EQ(gap_count, 1);
}

// Nothing orders the two records, and the copy may be of a pg that was dropped before the entry.
TEST_F(LogSearchTest, RestoresNoRowIfARelocatedCopyContradictsTheLog) {
  const StoredObject object = put_object("key", 100);
  stop_store();
  write_relocated_copy(make_test_object("key", object.info.sequence, 50));
  EXPECT_EQ(find_restored_segment(object), std::nullopt);
}

}  // namespace
}  // namespace reckon
