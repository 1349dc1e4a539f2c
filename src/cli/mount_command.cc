// understudy mount, and understudy cover, which keeps such views over a host's data folders.
#include <fcntl.h>
#include <sys/file.h>

#include "base/report.h"
#include "cli/commands.h"
#include "cli/coverage.h"
#include "cli/group_reader.h"
#include "service/service.h"
#include "view/covers.h"

namespace understudy::cli {
namespace {

constexpr Duration kCheckpointTimeout = 55s;
constexpr Duration kReviewInterval = 500ms;
constexpr Duration kSettledInterval = 10s;

struct Options {
  std::string config;
  std::string group;
  std::string mount_point;
  std::string path = "/";
  double max_age_s = 60;
  std::string name;
  std::string state;
  bool remove = false;
  bool empty = false;
  std::vector<std::string> command;
};

// A group's files, as they are now.
struct Feed {
  Feed(const Options& options, const std::string& group, const Path& top)
      : reader(options.config, group),
        present(
            [this] { return reader.latest({.with_folders = true, .timeout = kCheckpointTimeout}); },
            [this] { reader.cancel(); }, top, seconds(options.max_age_s)) {}

  GroupReader reader;
  view::Present present;
};

// Calls `turn` now and then, until a signal or `stop` says otherwise. Make it before any thread.
struct Service {
  void run(const std::function<void()>& turn) {
    turn();
    service::notify_started();
    for (loop.wait(Clock::now() + kReviewInterval); !is_stopped;
         loop.wait(Clock::now() + kReviewInterval)) {
      turn();
    }
  }

  EventLoop loop;
  bool is_stopped = false;
  std::function<void()> reload = [] {};
  service::ServiceSignals signals{loop, [this] { is_stopped = true; }, [this] { reload(); }};
};

void mount(const Options& options) {
  if (!options.path.starts_with('/')) throw Error("--path must be absolute");
  std::error_code failure;
  const Path where = std::filesystem::canonical(options.mount_point, failure);
  if (failure || !is_directory(where)) {
    throw SystemError(failure ? failure.value() : ENOTDIR,
                      "cannot mount on " + options.mount_point);
  }
  const std::string group = Cluster(options.config).one_group(options.group).name;
  Service service;
  Feed feed(options, group, options.path);
  feed.present.require();
  const view::Session session(feed.present, where, group,
                              [&] { service.loop.post([&] { service.is_stopped = true; }); });
  report_info("{} shows the files of group {}, until it is unmounted or this command is stopped",
              where.string(), group);
  service.run([] {});
}

// A review that had seen the covers would otherwise bring them back after `cover --remove`.
Fd take_turn() {
  if (geteuid() != 0) return {};
  const Path folder = Path(kOriginalsFolder).parent_path();
  std::filesystem::create_directories(folder);
  Fd lock = open_file(folder / "covers.lock", O_WRONLY | O_CREAT);
  must(flock(lock.get(), LOCK_EX), "cannot lock {}", folder.string());
  return lock;
}

// Keeps one replica's covers in line with its group.
class Keeper {
 public:
  Keeper(const Options& options, view::Covers::MakePresent make_present)
      : options_(options),
        covers_(options.name, std::move(make_present)),
        record_(options.config, options.name, options.state) {}

  // Returns what stands in the way.
  std::vector<std::string> review() {
    // Without a replica here, finding the group takes a call to every machine.
    if (has_moved_away_ && Clock::now() < asked_at_ + kSettledInterval) return problems_;
    problems_.clear();
    try {
      const Cluster cluster(options_.config, options_.name);
      arrange(cluster, cluster.config().replica(options_.name));
    } catch (const std::exception& error) {
      problems_.emplace_back(error.what());
    }
    std::erase(problems_, "");
    return problems_;
  }

 private:
  void arrange(const Cluster& cluster, const config::Member& member) {
    if (member.group.is_placed) {
      const auto& [a, b, c] = member.group.replicas;
      covers_.succeed({a.name, b.name, c.name});
    }
    has_moved_away_ = member.group.is_placed && had_covers_ && !exists(Path(options_.state));
    std::vector<Answer> answers;
    if (!is_settled(member, options_.state, covers_.covered()) ||
        Clock::now() - asked_at_ > kSettledInterval) {
      answers = ask_for_folders(cluster, member);
      asked_at_ = Clock::now();
    }
    const Fd turn = take_turn();
    const std::set<Path> covered = covers_.covered();
    // `cover --remove` may not have known where the record is.
    if (had_covers_ && covered.empty() && !has_files(options_.state) &&
        list_stray_originals().empty()) {
      record_.remember({});
      was_uncovered_ = true;
    }
    const std::set<Path> folders =
        answers.empty() ? covered
                        : folders_to_cover(answers, member, options_.state, record_.recall(),
                                           covered, was_uncovered_);
    std::set<Path> contested;
    for (const Path& folder : folders) {
      problems_.push_back(describe_rivalry(cluster.config(), member, folder));
      if (!problems_.back().empty()) contested.insert(folder);
    }
    std::ranges::move(covers_.arrange(folders, contested), std::back_inserter(problems_));
    had_covers_ = !covers_.covered().empty();
    was_uncovered_ &= !had_covers_;
    // That is tried only once: a later try could meet a restore that is under way.
    std::set<Path> dropped = record_.recall();
    std::erase_if(dropped, [&](const Path& folder) {
      return folders.contains(folder) || covered.contains(folder);
    });
    std::ranges::move(view::put_back_uncovered(dropped), std::back_inserter(problems_));
    // Nothing is moved that is not on record.
    problems_.push_back(record_.remember(folders));
    // Their folders are this one's now, and a boot must not start a cover for each.
    for (const config::Node& node : member.group.replicas) {
      if (member.group.is_placed && node.name != options_.name && !folders.empty())
        problems_.push_back(CoverRecord(options_.config, node.name,
                                        Path(options_.state).replace_filename(node.name))
                                .remember({}));
    }
    for (const Path& folder : folders) {
      const Groups rivals = rivals_for(cluster.config(), member, folder);
      if (const std::optional<bool> are_formed = rivals_.are_formed(cluster, rivals)) {
        problems_.push_back(covers_.keep_aside(folder, *are_formed));
      }
    }
  }

  const Options& options_;
  view::Covers covers_;
  CoverRecord record_;
  Rivals rivals_;
  Instant asked_at_;
  bool had_covers_ = false;
  bool has_moved_away_ = false;
  bool was_uncovered_ = false;
  std::vector<std::string> problems_;
};

// After a boot, a mistake in the configuration must not bring the stale files back.
std::string group_or_guard(const Options& options) try {
  return Cluster(options.config, options.name).config().replica(options.name).group.name;
} catch (const Error&) {
  const std::set<Path> folders = CoverRecord(options.config, options.name, options.state).recall();
  if (!folders.empty()) {
    view::Covers guards(options.name, {});
    for (const std::string& problem : guards.arrange(folders, folders))
      report_warning("{}", problem);
  }
  throw;
}

// The records may have gone with the state folders. The configuration may be gone too.
std::set<Path> configured_folders(const Options& options) try {
  const config::Config config = config::load_config(options.config);
  std::set<Path> folders;
  for (const config::Group& group : config.groups) {
    const auto is_meant = [&](const config::Node& node) {
      return options.name.empty() || node.name == options.name;
    };
    if (std::ranges::any_of(group.replicas, is_meant)) {
      folders.insert(group.server.data.begin(), group.server.data.end());
    }
  }
  return folders;
} catch (const Error&) {
  return {};
}

void uncover(const Options& options) {
  const Fd turn = take_turn();
  std::vector<CoverRecord> records;
  if (options.name.empty()) records = CoverRecord::all(options.config);
  if (!options.name.empty() || !options.state.empty())
    records.emplace_back(options.config, options.name, options.state);
  std::set<Path> unmounted = configured_folders(options);
  for (const CoverRecord& record : records) unmounted.merge(record.recall());
  for (const Cover& cover : list_covers()) {
    if (cover.has_original) unmounted.erase(cover.folder);
  }
  std::vector<std::string> problems = view::remove_covers(options.name);
  std::ranges::move(view::put_back_uncovered(unmounted), std::back_inserter(problems));
  if (!problems.empty()) throw Error("{}", fmt::join(problems, "; "));
  for (const CoverRecord& record : records) {
    if (const std::string problem = record.remember({}); !problem.empty())
      throw Error("{}", problem);
  }
}

[[noreturn]] void run_beside_covers(std::vector<std::string> command) {
  view::put_scratch_over_covers();
  std::vector<char*> words;
  words.reserve(command.size() + 1);
  for (std::string& word : command) words.push_back(word.data());
  words.push_back(nullptr);
  execvp(words.front(), words.data());
  throw SystemError(errno, "cannot run " + command.front());
}

void cover(const Options& options) {
  if (options.empty) run_beside_covers(options.command);
  if (options.remove) return uncover(options);
  if (options.name.empty() || options.state.empty()) {
    throw CLI::RequiredError("--name with --state");
  }
  const std::string group = group_or_guard(options);
  if (geteuid() != 0) throw Error("only root can cover folders");
  Service service;
  service.reload = [&] { Cluster(options.config, options.name).config().replica(options.name); };
  Keeper keeper(options, [&](const Path& folder) {
    const auto feed = std::make_shared<Feed>(options, group, folder);
    return std::shared_ptr<view::Present>(feed, &feed->present);
  });
  std::vector<std::string> reported;
  service.run([&] {
    std::vector<std::string> problems = keeper.review();
    for (const std::string& problem : problems) {
      if (std::ranges::count(reported, problem) == 0) report_warning("{}", problem);
    }
    reported = std::move(problems);
  });
}

void add_max_age_option(CLI::App& command, double& seconds) {
  command.add_option("--max-age", seconds, "Fail rather than show files that are older")
      ->type_name("SECONDS")
      ->check(number_of("seconds", 2, 1e7))
      ->capture_default_str();
}

}  // namespace

void add_mount_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("mount", "Show a group's files, read-only, until stopped");
  command.add_option("mountpoint", options->mount_point, "An existing folder")
      ->type_name("DIR")
      ->required();
  add_config_option(command, options->config);
  add_group_option(command, options->group, "The group, if there are several");
  command
      .add_option("--path", options->path,
                  "Show this folder alone; default: `data`, under the absolute paths")
      ->type_name("PATH");
  add_max_age_option(command, options->max_age_s);
  command.callback([options] { mount(*options); });

  CLI::App& covering = *app.add_subcommand(
      "cover", "Keep the group's files mounted over this host's stale data folders");
  covering.footer("The package runs it beside each replica, as understudy-cover@NAME.");
  add_config_option(covering, options->config);
  covering.add_option("--name", options->name, "This host's replica")->type_name("REPLICA");
  covering.add_option("--state", options->state, "Its state folder")->type_name("DIR");
  add_max_age_option(covering, options->max_age_s);
  CLI::Option* remove = covering.add_flag(
      "--remove", options->remove,
      "Uncover the folders of that replica, or of all, and exit; stop the service first");
  CLI::Option* empty = covering.add_flag(
      "--empty", options->empty,
      "Run a command that finds empty folders in place of the covered ones, as apt needs to; what "
      "it writes there is dropped");
  empty->excludes(remove)->needs(
      covering.add_option("command", options->command, "That command, after --")->needs(empty));
  covering.callback([options] { cover(*options); });
}

}  // namespace understudy::cli
