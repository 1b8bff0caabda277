#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "config/client_config.h"
#include "config/secret.h"

namespace reckon {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ConfigFile : public testing::Test {
 protected:
  ~ConfigFile() override { std::filesystem::remove(path_); }

  void write_text(const std::string& text) {
    std::ofstream(path_) << text;
    ::chmod(path_.c_str(), 0600);
  }

  // Returns the error after `original` is replaced in a valid file, or "" if there is none.
  std::string get_load_error(const std::string& original, const std::string& replacement) {
    write_text(absl::StrReplaceAll(valid_text_, {{original, replacement}}));
    const Result<ClientConfig> config = load_client_config(path_);
    return config ? "" : absl::StrReplaceAll(config.error().message, {{path_, "FILE"}});
  }

  const std::string path_ = fmt::format("{}reckon-{}.toml", testing::TempDir(), ::getpid());
  const std::string valid_text_ = fmt::format(
      "monitors = [\"a:1\", \"[::1]:2\"]\n[key]\nname = \"admin\"\nsecret = \"{:a<64}\"\n", "");
};

TEST_F(ConfigFile, SavedConfigIsPrivateAndLoadsUnchanged) {
  write_text("old contents");
  ::chmod(path_.c_str(), 0644);
  const ClientConfig config{{"a:1", "b:2"}, {"quote\" \\ \n é", generate_secret()}};
  ASSERT_TRUE(save_client_config(path_, config));
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0600});
  const ClientConfig loaded = load_client_config(path_).value();
  EXPECT_EQ(loaded.monitor_addresses, config.monitor_addresses);
  EXPECT_EQ(loaded.key, config.key);
  EXPECT_NE(loaded.key.secret, generate_secret());
}

TEST_F(ConfigFile, AcceptsByteOrderMarkCrlfAndBlankLines) {
  write_text("\xEF\xBB\xBF" + absl::StrReplaceAll(valid_text_, {{"\n", " \r\n\r\n"}}));
  EXPECT_THAT(load_client_config(path_).value().monitor_addresses, ElementsAre("a:1", "[::1]:2"));
}

TEST_F(ConfigFile, ErrorsNameTheFileLineAndKey) {
  EXPECT_EQ(get_load_error("name", "nmae"), "FILE:3: key.nmae: unknown key");
  EXPECT_EQ(get_load_error("[key]", "[keys]"), "FILE:2: keys: unknown key");
  EXPECT_EQ(get_load_error("[key]", "key = 1"), "FILE:2: key: expected a table");
  EXPECT_EQ(get_load_error("\"admin\"", "7"), "FILE:3: key.name: expected a quoted string");
  EXPECT_EQ(get_load_error("name", "# name"), "FILE: key.name: required key is missing");
  EXPECT_THAT(get_load_error("[key]", "[key"), HasSubstr("FILE:2: invalid TOML"));
  EXPECT_EQ(get_load_error("aa", "a"),
            "FILE:4: key.secret: invalid secret of 32 characters: expected 64 hexadecimal digits");
}

TEST_F(ConfigFile, RefusesMalformedAddresses) {
  for (const char* address : {"", "a", "a:", ":1", "a:0", "a:65536", "a:1x", "::1:2", "a b:1"}) {
    EXPECT_THAT(get_load_error("a:1", address), HasSubstr("FILE:1: monitors[0]: invalid address"));
  }
}

TEST_F(ConfigFile, RefusesSecretThatOtherUsersCanRead) {
  write_text(valid_text_);
  ::chmod(path_.c_str(), 0640);
  const Result<ClientConfig> config = load_client_config(path_);
  ASSERT_FALSE(config);
  EXPECT_EQ(config.error().code, ErrorCode::AccessDenied);
  EXPECT_THAT(config.error().message, HasSubstr("chmod 600"));
}

TEST_F(ConfigFile, RefusesUnreadableOversizedAndDeeplyNestedFiles) {
  EXPECT_THAT(load_client_config(path_).error().message, HasSubstr("No such file"));
  EXPECT_THAT(load_client_config(testing::TempDir()).error().message, HasSubstr("directory"));
  EXPECT_THAT(get_load_error("admin", std::string(kMiB, 'x')), HasSubstr("larger than"));
  EXPECT_THAT(get_load_error("\"admin\"", std::string(10000, '[')), HasSubstr("invalid TOML"));
  const std::string nested_key = absl::StrReplaceAll(std::string(30000, 'x'), {{"x", "x."}});
  EXPECT_THAT(get_load_error("name", nested_key + "name"), HasSubstr("FILE"));
}

TEST_F(ConfigFile, ReadsWhatTheWriterAdds) {
  ConfigWriter writer;
  writer.add_comment("A comment.");
  writer.add_integer("id", UINT64_MAX);
  writer.start_table("store");
  writer.add_string("capacity", "4kib");
  writer.add_string("interval", "2s");
  writer.add_integer("weight", 2);
  writer.add_boolean("is_enabled", true);
  ASSERT_TRUE(writer.write_file(path_));
  std::ofstream(path_, std::ios::app) << "[[peers]]\nis_enabled = true\n";

  ConfigReader reader = ConfigReader::open(path_).value();
  const auto read_value = [&](std::string_view key, auto value) {
    reader.read(key, value);
    return value;
  };
  EXPECT_EQ(read_value("id", uint64_t{0}), UINT64_MAX);
  EXPECT_EQ(read_value("store.interval", Duration()), 2s);
  EXPECT_EQ(read_value("store.weight", 0.0), 2.0);
  EXPECT_TRUE(read_value("store.is_enabled", false));
  EXPECT_EQ(read_value("store.absent", uint32_t{7}), 7);
  uint64_t capacity = 0;
  reader.read_size("store.capacity", capacity);
  EXPECT_EQ(capacity, 4096);
  EXPECT_EQ(reader.read_array_size("peers"), 1);
  EXPECT_FALSE(reader.finish());
  EXPECT_TRUE(read_value("peers[0].is_enabled", false));
  EXPECT_TRUE(reader.finish());

  read_value("id", uint32_t{0});
  EXPECT_THAT(reader.finish().error().message, HasSubstr(":2: id: expected an integer from 0"));
}

TEST_F(ConfigFile, OverridesReplaceAndAddKeys) {
  write_text("[store]\ncapacity = 1\n");
  ConfigReader reader =
      ConfigReader::open(path_, {"store.capacity=2MiB", "node.count=3", "node.typo=1"}).value();
  uint64_t capacity = 0;
  uint32_t count = 0;
  reader.read_size("store.capacity", capacity);
  reader.read("node.count", count);
  EXPECT_EQ(capacity, 2 * kMiB);
  EXPECT_EQ(count, 3);
  EXPECT_EQ(reader.finish().error().message, "override node.typo: unknown key");
  EXPECT_FALSE(ConfigReader::open(path_, {"store.capacity"}));
  EXPECT_FALSE(ConfigReader::open(path_, {"store.capacity.unit=1"}));
}

}  // namespace
}  // namespace reckon
