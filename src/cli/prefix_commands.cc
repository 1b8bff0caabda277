// list and delete, the commands that can act on every key with a prefix.

#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "cli/command_groups.h"
#include "cli/object_argument.h"
#include "reckon/client.h"

namespace reckon {
namespace {

struct ListArguments {
  ConnectionArguments connection;
  std::string prefix;
  std::string delimiter;
  std::string start_after;
  std::optional<uint64_t> limit;
  bool prints_json = false;
};

struct PrefixDeleteArguments {
  ConnectionArguments connection;
  std::string object;
  std::optional<uint64_t> if_version;
  bool is_prefix = false;
  bool is_dry_run = false;
  bool prints_json = false;
};

struct DeletionTotals {
  uint64_t object_count = 0;
  uint64_t size_bytes = 0;
  // Overwritten or deleted by another client after they were listed.
  uint64_t skipped_count = 0;
};

// Calls `handle_page` until `max_entry_count` entries were listed. Returns the `start_after` of
// the remaining ones, if there are any.
Result<std::optional<std::string>> visit_pages(
    Client& client, const std::string& pool, ListOptions options, uint64_t max_entry_count,
    const std::function<Result<void>(const ListPage&)>& handle_page) {
  while (true) {
    options.limit = std::min(options.limit, max_entry_count);
    const Result<ListPage> page = client.list(pool, options);
    RECKON_RETURN_IF_ERROR(page);
    RECKON_RETURN_IF_ERROR(handle_page(*page));
    max_entry_count -= options.limit;
    if (!page->next_start_after || max_entry_count == 0) return page->next_start_after;
    options.start_after = *page->next_start_after;
  }
}

Result<void> print_page(const ListPage& page) {
  std::map<std::string_view, std::string> columns_by_name;
  for (const auto& [key, stat] : page.objects) {
    columns_by_name[key] =
        fmt::format("{} {:>13}", format_wall_time(stat.modified_time), stat.size_bytes);
  }
  for (const std::string& prefix : page.common_prefixes) columns_by_name[prefix] = "prefix";
  for (const auto& [name, columns] : columns_by_name) {
    fmt::print("{:>38}  {}\n", columns, escape_control_characters(name));
  }
  return {};
}

Result<void> run_list(const ListArguments& arguments) {
  const Result<std::unique_ptr<Client>> client = Client::open(arguments.connection.config_path);
  RECKON_RETURN_IF_ERROR(client);
  const ObjectArgument prefix = parse_prefix_argument(arguments.prefix);
  const auto visit_all_pages = [&](const auto& handle_page) {
    return visit_pages(**client, prefix.pool,
                       {prefix.key, arguments.delimiter, arguments.start_after, kMaxListLimit,
                        arguments.connection.timeout},
                       arguments.limit.value_or(UINT64_MAX), handle_page);
  };
  if (!arguments.prints_json) return visit_all_pages(print_page).map([](const auto&) {});

  // Objects are printed as they arrive, because a pool may have more than fit in memory.
  constexpr std::string_view kOpening = "{\"objects\": [";
  uint64_t object_count = 0;
  Json common_prefixes = Json::array();
  const auto next_start_after = visit_all_pages([&](const ListPage& page) {
    for (const auto& [key, stat] : page.objects) {
      fmt::print("{}\n  {}", object_count++ == 0 ? kOpening : ",",
                 format_json(make_object_json(key, stat)));
    }
    std::ranges::copy(page.common_prefixes, std::back_inserter(common_prefixes));
    return Result<void>();
  });
  RECKON_RETURN_IF_ERROR(next_start_after);
  // Parsers such as jq replace the escape, and the next page would then skip or repeat keys.
  if (const auto& key = *next_start_after; key && escape_invalid_utf8(*key) != *key) {
    return make_error(ErrorCode::InvalidArgument,
                      "the page ends at {:?}, which is not UTF-8 and so cannot be "
                      "next_start_after; change or omit --limit",
                      *key);
  }
  fmt::print("{}],\n \"common_prefixes\": {},\n \"next_start_after\": {}}}\n",
             object_count == 0 ? kOpening : "", format_json(common_prefixes),
             format_json(*next_start_after ? Json(**next_start_after) : Json()));
  return {};
}

// Keeps deletions in flight while the next page is listed.
class DeletionPipeline {
 public:
  DeletionPipeline(Client& client, std::string pool, Duration timeout, DeletionTotals& totals)
      : client_(client), pool_(std::move(pool)), timeout_(timeout), totals_(totals) {}

  // Returns the error of any earlier deletion that has failed, and then starts no further one.
  Result<void> start_deletions(const ListPage& page) {
    for (const auto& [key, stat] : page.objects) {
      RECKON_RETURN_IF_ERROR(wait_for_deletions(kMaxPendingCount - 1));
      const auto promise = std::make_shared<std::promise<Result<Version>>>();
      deletions_.push_back({promise->get_future(), stat.size_bytes});
      client_.remove_async(pool_, key, {stat.version, timeout_}, [promise](Result<Version> result) {
        promise->set_value(std::move(result));
      });
    }
    return {};
  }

  // Counts the oldest deletions until at most `max_pending_count` remain.
  Result<void> wait_for_deletions(size_t max_pending_count) {
    for (; deletions_.size() > max_pending_count; deletions_.pop_front()) {
      const Result<Version> result = deletions_.front().result.get();
      if (result) {
        ++totals_.object_count;
        totals_.size_bytes += deletions_.front().size_bytes;
      } else if (result.error().code == ErrorCode::ConditionFailed ||
                 result.error().code == ErrorCode::NotFound) {
        ++totals_.skipped_count;
      } else {
        status_ = forward_error(result);
      }
    }
    return status_;
  }

 private:
  // Two pages. Each deletion's timeout includes its wait behind the others.
  static constexpr size_t kMaxPendingCount = 2000;

  struct Deletion {
    std::future<Result<Version>> result;
    uint64_t size_bytes = 0;
  };

  Client& client_;
  std::string pool_;
  Duration timeout_;
  DeletionTotals& totals_;
  std::deque<Deletion> deletions_;
  Result<void> status_;
};

Result<void> delete_prefix(Client& client, const ObjectArgument& prefix,
                           const PrefixDeleteArguments& arguments) {
  const Duration timeout = arguments.connection.timeout;
  DeletionTotals totals;
  DeletionPipeline pipeline(client, prefix.pool, timeout, totals);
  ProgressLine progress;
  const auto handle_page = [&](const ListPage& page) {
    if (!arguments.is_dry_run) {
      progress.show_text(fmt::format("{} objects deleted", totals.object_count));
      return pipeline.start_deletions(page);
    }
    totals.object_count += page.objects.size();
    for (const ListedObject& object : page.objects) totals.size_bytes += object.stat.size_bytes;
    return arguments.prints_json ? Result<void>() : print_page(page);
  };
  auto visited = visit_pages(client, prefix.pool, {.prefix = prefix.key, .timeout = timeout},
                             UINT64_MAX, handle_page);
  if (const Result<void> deleted = pipeline.wait_for_deletions(0); !deleted) {
    visited = forward_error(deleted);
  }
  progress.erase_line();
  if (!visited && !arguments.is_dry_run && totals.object_count > 0) {
    return make_error(visited.error().code,
                      "{}; {} objects were deleted, repeat the command to delete the rest",
                      visited.error().message, totals.object_count);
  }
  RECKON_RETURN_IF_ERROR(visited);
  if (arguments.prints_json) {
    print_json({{"dry_run", arguments.is_dry_run},
                {"object_count", totals.object_count},
                {"size_bytes", totals.size_bytes},
                {"skipped_count", totals.skipped_count}});
    return {};
  }
  fmt::print("{} {} objects, {} bytes\n", arguments.is_dry_run ? "would delete" : "deleted",
             totals.object_count, totals.size_bytes);
  if (totals.skipped_count > 0) {
    fmt::print("skipped {} objects that changed meanwhile\n", totals.skipped_count);
  }
  return {};
}

Result<void> run_delete(const PrefixDeleteArguments& arguments) {
  // This also refuses an empty prefix, which is more often an unset shell variable than intended.
  const Result<ObjectArgument> object = parse_object_argument(arguments.object);
  RECKON_RETURN_IF_ERROR(object);
  const Result<std::unique_ptr<Client>> client = Client::open(arguments.connection.config_path);
  RECKON_RETURN_IF_ERROR(client);
  if (arguments.is_prefix) return delete_prefix(**client, *object, arguments);
  if (arguments.is_dry_run) {
    return make_error(ErrorCode::InvalidArgument, "--dry-run needs --prefix");
  }

  const Result<Version> version = (*client)->remove(
      object->pool, object->key, {arguments.if_version, arguments.connection.timeout});
  if (!version) {
    return make_error(version.error().code, "{:?}: {}", arguments.object, version.error().message);
  }
  if (arguments.prints_json) print_json({{"key", object->key}, {"version", *version}});
  return {};
}

void add_list_command(Command root) {
  const Command list = root.add_subcommand("list", "List objects in key order",
                                           "reckon list default/live/\n"
                                           "reckon list default --delimiter / --limit 100 --json");
  ListArguments& arguments = list.set_action(run_list);
  list.add_option("POOL[/PREFIX]", arguments.prefix, "The keys to list").set_required();
  list.add_option("--delimiter", arguments.delimiter,
                  "Group the keys that contain this after PREFIX, like directories");
  list.add_option("--start-after", arguments.start_after, "Continue after this key")
      .set_value_name("KEY");
  list.add_option("--limit", arguments.limit, "Stop after this many entries");
  list.add_connection_options(arguments.connection);
  list.add_json_flag(arguments.prints_json);
}

void add_delete_command(Command root) {
  const Command command = root.add_subcommand("delete", "Delete an object, or all with a prefix",
                                              "reckon delete default/live/0001.ts\n"
                                              "reckon delete default/live/ --prefix --dry-run");
  PrefixDeleteArguments& arguments = command.set_action(run_delete);
  command.add_option("POOL/KEY", arguments.object, "The object").set_required();
  command
      .add_option("--if-version", arguments.if_version, "Fail unless the object has this version")
      .exclude_option(command.add_flag(
          "--prefix", arguments.is_prefix,
          "Delete every key that starts with KEY; if interrupted, repeat the command to resume"));
  command.add_flag("--dry-run", arguments.is_dry_run, "With --prefix: only list the objects");
  command.add_connection_options(arguments.connection);
  command.add_json_flag(arguments.prints_json);
}

}  // namespace

void add_prefix_commands(Command root) {
  add_delete_command(root);
  add_list_command(root);
}

}  // namespace reckon
