// understudy quota: sets and lists limits for users and folders. See runtime/fs/quotas.h.
#include <pwd.h>

#include "base/report.h"
#include "cli/commands.h"
#include "cli/quota_listing.h"
#include "cli/survey.h"
#include "cli/table.h"
#include "config/setting.h"
#include "volume/block.h"
#include "volume/quotas.h"

namespace understudy::cli {
namespace {

constexpr uint64_t kNone = UINT64_MAX;

struct Options {
  std::string config;
  std::string group;
  std::string user;
  std::string folder;
  bool each_user = false;
  std::string size;
  std::string files;
  bool json = false;
};

std::optional<uint64_t> parse_count(const std::string& text) {
  const bool is_count = !text.empty() && text.size() < 19 && std::ranges::all_of(text, isdigit);
  return is_count ? std::optional(std::stoull(text)) : std::nullopt;
}

std::string limit_word(const std::string& text, std::optional<uint64_t> number,
                       std::string_view advice) {
  if (text.empty()) return "same";
  if (!number && text != "none") throw Error("\"{}\" is no limit: write {}, or none", text, advice);
  return std::to_string(number.value_or(kNone));
}

Json to_json(const volume::Quota& quota) {
  const auto [blocks, files] = quota.limit;
  return {{"bytes", quota.used.blocks * volume::kBlockSize},
          {"files", quota.used.files},
          {"bytes_limit", blocks == kNone ? Json() : Json(blocks * volume::kBlockSize)},
          {"files_limit", files == kNone ? Json() : Json(files)}};
}

Row to_row(const std::string& name, const volume::Quota& quota) {
  const auto [blocks, files] = quota.limit;
  return {name,
          format_bytes(quota.used.blocks * volume::kBlockSize),
          blocks == kNone ? "-" : format_bytes(blocks * volume::kBlockSize),
          std::to_string(quota.used.files),
          files == kNone ? "-" : std::to_string(files),
          quota.room().blocks == 0 || quota.room().files == 0 ? "FULL" : ""};
}

class QuotaCommand {
 public:
  explicit QuotaCommand(const Options& options)
      : options_(options), cluster_(options.config), group_(cluster_.one_group(options.group)) {}

  void set(const std::string& size, const std::string& files) const {
    if (size.empty() && files.empty()) throw Error("give --size, --files or both");
    std::optional<uint64_t> blocks =
        parse_count(size) ? parse_count(size) : config::parse_size(size);
    if (blocks) blocks = volume::blocks_for(*blocks);
    const auto [kind, name] = target();
    ask({kind, name, limit_word(size, blocks, "a size such as 10GiB"),
         limit_word(files, parse_count(files), "a count")});
    warn_if_counting(ask({"summary"}).at(0));
  }

  void remove() const {
    if (options_.user.empty()) return set("none", "none");
    ask({"forget-user", target().second});
  }

  void list() const {
    const QuotaEntry summary = ask({"summary"}).at(0);
    Json all{{"counting", summary.id > 0},
             {"each_user", to_json(summary.quota)},
             {"users", Json::array()},
             {"folders", Json::array()}};
    std::vector<Row> rows{{"FOR", "SIZE", "LIMIT", "FILES", "LIMIT", ""}};
    for (const char* use : {"bytes", "files"}) all["each_user"].erase(use);
    if (const Row each = to_row("each user", summary.quota);
        summary.quota.limit != volume::kUnlimited) {
      rows.push_back({each[0], "", each[2], "", each[4], ""});
    }
    for (const QuotaEntry& user : list_quotas(cluster_, group_, "users")) {
      const passwd* known = getpwuid(user.id);
      rows.push_back(to_row(known ? known->pw_name : std::to_string(user.id), user.quota));
      all["users"].emplace_back(to_json(user.quota))["uid"] = user.id;
    }
    for (const QuotaEntry& folder : list_quotas(cluster_, group_, "folders")) {
      if (folder.path.empty() || folder.quota.limit == volume::kUnlimited) continue;
      rows.push_back(to_row(folder.path, folder.quota));
      all["folders"].emplace_back(to_json(folder.quota))["path"] = folder.path;
    }
    if (options_.json)
      return fmt::print("{}\n", all.dump(2, ' ', false, Json::error_handler_t::replace));
    fmt::print("{}", rows.size() > 1 ? format_table(rows) : "no quotas are set\n");
    warn_if_counting(summary);
  }

 private:
  static void warn_if_counting(const QuotaEntry& summary) {
    if (summary.id > 0)
      fmt::print("The group is still counting files, and limits apply to what it has counted.\n");
  }

  std::pair<std::string, std::string> target() const {
    if (options_.each_user) return {"each-user", "-"};
    if (parse_count(options_.user)) return {"user", options_.user};
    if (!options_.user.empty()) {
      const Json request{{"op", "account"}, {"user", options_.user}};
      return {"user", cluster_.ask(find_primary(cluster_, group_), request).at("uid").dump()};
    }
    if (!options_.folder.starts_with('/'))
      throw Error("name a user, or a folder by its whole path");
    return {"folder", (Path(options_.folder) / "").lexically_normal().parent_path()};
  }

  std::vector<QuotaEntry> ask(std::vector<std::string> words) const {
    return ask_about_quotas(cluster_, group_, std::move(words));
  }

  const Options& options_;
  const Cluster cluster_;
  const config::Group& group_;
};

}  // namespace

void add_quota_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& quota = *app.add_subcommand("quota", "Limit what a user or a folder may hold");
  quota.require_subcommand(1);
  const auto add = [&](const char* name, const char* purpose) -> CLI::App& {
    CLI::App& command = *quota.add_subcommand(name, purpose);
    add_config_option(command, options->config);
    add_group_option(command, options->group, "The group, if there are several");
    return command;
  };
  CLI::App& set = add("set", "Set or change a limit");
  CLI::App& remove = add("remove", "Take a limit away");
  for (CLI::App* command : {&set, &remove}) {
    CLI::App& target = *command->add_option_group("For")->require_option(1);
    target.add_option("--user", options->user, "A user's name on the primary's host, or number");
    target.add_flag("--each-user", options->each_user,
                    "Every user without limits of their own, but for root");
    target.add_option("--folder", options->folder,
                      "A folder in the group's data, with all below it");
  }
  set.add_option("--size", options->size, "Such as 10GiB, or none");
  set.add_option("--files", options->files, "How many files and folders, or none");
  set.callback([options] { QuotaCommand(*options).set(options->size, options->files); });
  remove.callback([options] { QuotaCommand(*options).remove(); });
  CLI::App& list = add("list", "Show each limit, and what is used");
  list.add_flag("--json", options->json, "Print JSON");
  list.callback([options] { QuotaCommand(*options).list(); });
}

}  // namespace understudy::cli
