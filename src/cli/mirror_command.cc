// understudy mirror: keeps a copy of a group's files at another site, a round at a time.
#include <charconv>
#include <thread>

#include "base/estimate.h"
#include "base/process.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/mirror_copy.h"
#include "cli/mirror_scrub.h"
#include "cli/seats.h"
#include "cli/state_owner.h"
#include "cli/table.h"
#include "config/setting.h"
#include "replica/group/messages.h"

namespace understudy::cli {
namespace {

constexpr Duration kRetryInterval = 2s;
// The other places are for the latest round, and for those that are being read.
constexpr size_t kMostKept = 200;

const std::vector<std::string> kUsualRules{"1m:10", "10m:12", "1h:24", "1d:30"};

struct Options {
  std::string config;
  std::string group;
  std::string state;
  std::string name = name_of_this_host();
  std::string every = "1m";
  std::vector<std::string> keep;
  std::string forget;
  bool once = false;
  bool adopts = false;
  bool lists = false;
  bool json = false;
  double timeout_s = 120;
};

Duration real_time() {
  return std::chrono::system_clock::now().time_since_epoch();
}

Duration parse_interval(const std::string& text) {
  if (const auto interval = config::parse_duration(text)) return *interval;
  throw Error("--every must be a time from 1s to 365d, such as 1m or 1h, not \"{}\"", text);
}

std::vector<volume::Keeping> parse_rules(const std::vector<std::string>& texts) {
  std::vector<volume::Keeping> rules;
  size_t total = 0;
  for (const std::string& text : texts.empty() ? kUsualRules : texts) {
    const size_t colon = std::min(text.find(':'), text.size());
    const auto period = config::parse_duration(text.substr(0, colon));
    uint8_t count = 0;
    const char* const end = text.data() + text.size();
    if (!period || colon == text.size() ||
        std::from_chars(&text[colon + 1], end, count).ptr != end || count == 0) {
      throw Error("--keep must be a period and a count from 1 to {}, such as 1h:24, not \"{}\"",
                  kMostKept, text);
    }
    rules.push_back({*period, count});
    total += count;
  }
  if (total > kMostKept)
    throw Error("--keep asks for {} rounds, and {} is the most", total, kMostKept);
  return rules;
}

class Mirror {
 public:
  explicit Mirror(const Options& options)
      : options_(options),
        every_(parse_interval(options.every)),
        rules_(parse_rules(options.keep)),
        cluster_(std::make_shared<Cluster>(Cluster::for_mirror(options.config, options.group))),
        group_(cluster_->one_group(options.group).name),
        folder_(options.state, group_, options.adopts && may_adopt()) {
    rules_ = parse_rules(folder_.remember_rules(options.keep));
  }

  // It tries again for as long as the timeout, from its start or from a late failure.
  void run_once() {
    std::optional<Instant> deadline;
    for (;; std::this_thread::sleep_for(kRetryInterval)) {
      try {
        return take_round();
      } catch (const OtherGroup&) {
        throw;
      } catch (const SystemError&) {
        throw;
      } catch (const Error& error) {
        if (!deadline) deadline = Clock::now() + seconds(options_.timeout_s);
        if (Clock::now() + kRetryInterval >= *deadline) throw;
        complain(error);
      }
    }
  }

  [[noreturn]] void run() {
    for (Instant next;; std::this_thread::sleep_until(next)) {
      next = Clock::now() + every_;
      try {
        take_round();
        complaint_.clear();
      } catch (const SystemError& error) {
        complain(error);
      } catch (const Error& error) {
        complain(error);
        next = Clock::now() + kRetryInterval;
      }
      try {
        scrub_.work(group().scrub_interval, replicas_as_lender(*cluster_, group()));
      } catch (const Error& error) {
        report_error("cannot check the stored blocks: {}", error.what());
      }
    }
  }

 private:
  const config::Group& group() const { return cluster_->config().group(group_); }

  void complain(const Error& error) {
    if (std::exchange(complaint_, error.what()) != complaint_)
      report_warning("{}. The mirror keeps trying", complaint_);
  }

  // A replica's folder loses its log, so there must first be another group to copy.
  bool may_adopt() {
    const std::vector<Answer> answers = find_replicas();
    const auto primary = std::ranges::find_if(
        answers, [](const Answer& each) { return field<bool>(each.reply, "serving"); });
    if (primary == answers.end()) throw Error("group \"{}\" has no primary", group_);
    if (is_mirror_folder(options_.state)) return true;
    const auto own = volume::load_manifest(Path(options_.state) / "volume");
    if (own && !own->checkpoint.note.empty() &&
        fmt::format("{:016x}",
                    replica::decode_note<replica::CheckpointNote>(own->checkpoint.note).group) ==
            text(primary->reply, "group_id")) {
      throw Error(
          "{} belongs to the very group that the configuration names; use that of the other site",
          options_.state);
    }
    return true;
  }

  // Keys rotate and seats move. What was learnt of the seats holds until the file names others.
  std::vector<Answer> find_replicas() {
    auto read = std::make_shared<Cluster>(Cluster::for_mirror(options_.config, group_));
    const config::Group& listed = read->config().group(group_);
    for (Slot slot = 0; slot < kReplicas; ++slot) {
      const config::Node& now = listed.replicas.at(slot);
      const config::Node& known = group().replicas.at(slot);
      if (now.address == Endpoint() ||
          cluster_->listed_before(group_, slot) == Place{now.name, now.address})
        read->follow({listed, slot}, {known.name, known.address});
    }
    cluster_ = std::move(read);
    std::vector<Answer> answers = follow_seats(
        *cluster_, {&group()}, cluster_->ask_replicas({&group()}, {{"op", "status"}}, kFarPatience),
        kFarPatience);
    if (std::ranges::any_of(answers, [](const Answer& each) { return bool{each}; })) return answers;
    throw Error("no replica of group \"{}\" answers; \"{}\": {}", group_, group().replicas[0].name,
                answers[0].failure);
  }

  void take_round() {
    folder_.thin(rules_);
    find_replicas();
    const auto [round, source, bytes] =
        copy_.take_round(cluster_, group(), seconds(options_.timeout_s));
    folder_.thin(rules_);
    if (options_.adopts) volume::free_unused_attachments(folder_.volume());
    fmt::print("Round {} is of {}. It took {} from {}.\n", round.number, describe_time(round.time),
               format_bytes(bytes), source);
    std::fflush(stdout);
    if (!options_.once) report(round);
  }

  // A replica that misses this hears of the next round.
  void report(const volume::Round& round) {
    const Json request{{"op", "mirrored"},
                       {"name", options_.name},
                       {"age_s", (real_time() - round.time) / 1.0s},
                       {"every_s", every_ / 1s},
                       {"damaged_blocks", scrub_.damaged_blocks()}};
    for (const Answer& answer : cluster_->ask_replicas({&group()}, request, kFarPatience)) {
      if (answer.refused)
        report_warning("a replica does not record this copy's age: {}", answer.failure);
    }
  }

  const Options& options_;
  const Duration every_;
  std::vector<volume::Keeping> rules_;
  std::shared_ptr<const Cluster> cluster_;
  const std::string group_;
  MirrorFolder folder_;
  MirrorCopy copy_{folder_, options_.adopts};
  MirrorScrub scrub_{folder_};
  std::string complaint_;
};

void list(const Options& options) {
  const volume::Rounds rounds = rounds_in(options.state);
  Json all = Json::array();
  std::vector<Row> rows{{"ROUND", "TIME", "AGE"}};
  for (const volume::Round& round : rounds.all()) {
    const double age = (real_time() - round.time) / 1.0s;
    all.push_back({{"round", round.number}, {"time", round.time / 1.0s}, {"age_s", age}});
    rows.push_back({std::to_string(round.number), describe_time(round.time), roughly(age)});
  }
  if (options.json) return fmt::print("{}\n", Json{{"rounds", all}}.dump(2));
  fmt::print("{}", all.empty() ? "There is no round yet.\n" : format_table(rows));
}

void forget(const Options& options) {
  const Cluster cluster(options.config);
  const config::Group& group = cluster.one_group(options.group);
  follow_seats(cluster, {&group}, cluster.ask_replicas({&group}, {{"op", "status"}}),
               Cluster::kAnswerTimeout);
  bool was_known = false;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Json reply =
        cluster.ask({group, slot}, {{"op", "forget_mirror"}, {"name", options.forget}});
    was_known |= field<bool>(reply, "knew");
  }
  if (!was_known) throw Error("group \"{}\" knows no mirror \"{}\"", group.name, options.forget);
}

void mirror(Options options) {
  if (!options.forget.empty()) return forget(options);
  if (options.state.empty()) throw CLI::RequiredError("--state");
  if (options.lists) return list(options);
  if (std::filesystem::exists(options.state)) become_owner_of(options.state);
  options.once |= options.adopts;
  Mirror mirror(options);
  options.once ? mirror.run_once() : mirror.run();
}

}  // namespace

void add_mirror_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("mirror", "Keep a far copy of a group's files");
  add_config_option(command, options->config);
  add_group_option(command, options->group, "The group, if there are several");
  CLI::Option* state =
      command.add_option("--state", options->state, "The copy's folder")->type_name("DIR");
  command.add_option("--every", options->every, "How often to begin a round")
      ->type_name("TIME")
      ->capture_default_str();
  command
      .add_option("--keep", options->keep,
                  "Keep a round of each PERIOD, for the last COUNT of them")
      ->type_name("PERIOD:COUNT")
      ->default_str(fmt::format("as last given, or {}", fmt::join(kUsualRules, " ")));
  command
      .add_option("--name", options->name,
                  "What `status` calls this copy; default: this host's name")
      ->type_name("NAME");
  CLI::Option* once = command.add_flag("--once", options->once, "Take one round, and end");
  CLI::Option* adopt = command.add_flag(
      "--adopt", options->adopts,
      "Take one round of a group that was formed anew, or into a stopped replica's folder");
  CLI::Option* lists = command.add_flag("--list", options->lists, "Show the rounds that are kept")
                           ->excludes(once, adopt);
  command.add_flag("--json", options->json, "Print the list as JSON")->needs(lists);
  command.add_option("--forget", options->forget, "Have the group stop reporting that copy's age")
      ->type_name("NAME")
      ->excludes(state, once, adopt, lists);
  add_timeout_option(command, options->timeout_s, "How long to wait for a fresh checkpoint");
  command.callback([options] { mirror(*options); });
}

}  // namespace understudy::cli
