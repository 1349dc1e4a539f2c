// understudy mirror: keeps a copy of a group's files at another site, a round at a time.
#include <fmt/ranges.h>

#include <charconv>
#include <thread>

#include "base/estimate.h"
#include "base/process.h"
#include "base/report.h"
#include "cli/commands.h"
#include "cli/mirror_copy.h"
#include "cli/seats.h"
#include "cli/state_owner.h"
#include "cli/table.h"
#include "config/setting.h"
#include "replica/group/messages.h"
#include "replica/process/mirrors.h"
#include "volume/whole_extents.h"

namespace understudy::cli {
namespace {

constexpr Duration kRetryInterval = 2s;
// The other places are for the latest round, and for those that are being read.
constexpr size_t kMostKept = 200;
// The check's pace in bytes a second, as on a replica, and its step when it hurries.
constexpr double kSlowestCheck = 4 * kMiB;
constexpr uint64_t kHurriedBlocks = 64 * kMiB / volume::kBlockSize;
constexpr Duration kCheckStep = 1s;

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
    volume::keep_self_repair(folder_.volume());
  }

  // It tries again for as long as the timeout, from its start or from a late failure.
  void run_once() {
    if (options_.adopts) folder_.copy().doubt_all();
    std::optional<Instant> deadline;
    std::optional<volume::Round> round;
    while (!round) {
      try {
        round = take_round();
      } catch (const OtherGroup&) {
        throw;
      } catch (const SystemError&) {
        throw;
      } catch (const Error& error) {
        if (!deadline) deadline = Clock::now() + seconds(options_.timeout_s);
        if (Clock::now() + kRetryInterval >= *deadline) throw;
        complain(error);
        std::this_thread::sleep_for(kRetryInterval);
      }
    }
    tell_damage();
    if (const size_t count = findings().damage_in(folder_.rounds(), *round).size())
      throw Error("round {} is not whole: {} of its blocks are damaged", round->number, count);
  }

  [[noreturn]] void run() {
    for (Instant next;;) {
      if (Clock::now() >= next) next = try_round();
      const bool hurries = check_some();
      if (Clock::now() >= next_report_) report();
      if (!hurries) std::this_thread::sleep_until(std::min(next, Clock::now() + kCheckStep));
    }
  }

 private:
  const config::Group& group() const { return cluster_->config().group(group_); }
  const volume::Findings& findings() { return folder_.copy().findings(); }

  // Returns when the next is due.
  Instant try_round() {
    Instant next = Clock::now() + every_;
    try {
      take_round();
      complaint_.clear();
      next_report_ = {};
    } catch (const SystemError& error) {
      complain(error);
    } catch (const Error& error) {
      complain(error);
      next = Clock::now() + kRetryInterval;
    }
    return next;
  }

  // A pass takes at most half of the interval, and the next starts half an interval after its end.
  // One over blocks that were never checked goes as fast as it can: this returns whether it does.
  bool check_some() try {
    const double seconds = (Clock::now() - std::exchange(checked_at_, Clock::now())) / 1.0s;
    const Duration half = group().scrub_interval / 2;
    if (!folder_.copy().is_check_due(half, real_time())) return false;
    std::error_code missing;
    const uint64_t stored = file_size(folder_.volume() / "files", missing);
    const double pace = std::max<double>(kSlowestCheck, missing ? 0 : stored / (half / 1.0s));
    const size_t known = findings().damaged.size();
    folder_.copy().check(
        findings().is_checked() ? 1 + seconds * pace / volume::kBlockSize : kHurriedBlocks,
        replicas_as_lender(*cluster_, group()), real_time());
    if (findings().damaged.size() != known) next_report_ = {};
    check_complaint_.clear();
    return !findings().is_checked();
  } catch (const Error& error) {
    if (std::exchange(check_complaint_, error.what()) != check_complaint_)
      report_error("cannot check the stored blocks: {}", check_complaint_);
    return false;
  }

  // Nothing else checks the copy of a mirror that only ever runs once at a time.
  void check_all_if_due() {
    if (folder_.rounds().all().empty() ||
        abs(real_time() - findings().checked_at) < group().scrub_interval) {
      return;
    }
    report_info("checking all stored blocks first");
    const volume::Lender lender = replicas_as_lender(*cluster_, group());
    while (!folder_.copy().check(kHurriedBlocks, lender, real_time())) {
    }
  }

  void tell_damage() {
    std::vector<std::string> damage = describe_damage(folder_.rounds(), findings());
    for (const std::string& sentence : damage) {
      if (std::ranges::count(damage_, sentence) == 0) report_warning("{}", sentence);
    }
    damage_ = std::move(damage);
  }

  void complain(const Error& error) {
    if (std::exchange(complaint_, error.what()) == complaint_) return;
    report_warning("{}. The mirror keeps trying", complaint_);
    next_report_ = {};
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

  volume::Round take_round() {
    folder_.thin(rules_);
    // A round that would be refused is not worth a checkpoint.
    for (const Answer& answer : find_replicas()) {
      if (field<bool>(answer.reply, "serving"))
        copy_.require_own_group(std::stoull(text(answer.reply, "group_id"), nullptr, 16));
    }
    if (options_.once) check_all_if_due();
    const auto [round, source, bytes] =
        copy_.take_round(cluster_, group(), seconds(options_.timeout_s));
    folder_.thin(rules_);
    if (options_.adopts) volume::free_unused_attachments(folder_.volume());
    fmt::print("Round {} is of {}. It took {} from {}.\n", round.number, describe_time(round.time),
               format_bytes(bytes), source);
    std::fflush(stdout);
    return round;
  }

  // Also while it takes no rounds, since a group that was formed anew has not heard of this copy.
  // A replica that misses one report hears the next.
  void report() try {
    next_report_ = Clock::now() + 2 * every_;
    tell_damage();
    const std::optional<volume::Round> newest =
        folder_.rounds().all().empty() ? folder_.copy().newest() : folder_.rounds().all().back();
    if (!newest) return;
    std::vector<std::string> troubles = folder_.rounds().unreadable();
    const size_t damaged = findings().damaged.size() + troubles.size();
    for (const std::string& complaint : {complaint_, check_complaint_}) {
      if (!complaint.empty()) troubles.push_back(complaint);
    }
    std::string trouble = fmt::format("{}", fmt::join(troubles, "; "));
    trouble.resize(std::min(trouble.size(), replica::Mirrors::kLongestTrouble));
    std::ranges::replace_if(
        trouble, [](unsigned char byte) { return byte > '~'; }, '?');
    const Json request{{"op", "mirrored"},
                       {"name", options_.name},
                       {"age_s", (real_time() - newest->time) / 1.0s},
                       {"every_s", every_ / 1s},
                       {"damaged_blocks", damaged},
                       {"trouble", trouble}};
    for (const Answer& answer : cluster_->ask_replicas({&group()}, request, kFarPatience)) {
      if (answer.refused)
        report_warning("a replica does not record this copy's age: {}", answer.failure);
    }
  } catch (const Error& error) {
    report_warning("cannot report on this copy: {}", error.what());
  }

  const Options& options_;
  const Duration every_;
  std::vector<volume::Keeping> rules_;
  std::shared_ptr<const Cluster> cluster_;
  const std::string group_;
  MirrorFolder folder_;
  MirrorCopy copy_{folder_, options_.adopts};
  Instant checked_at_ = Clock::now();
  Instant next_report_;
  std::string complaint_;
  std::string check_complaint_;
  std::vector<std::string> damage_;  // As it was last told.
};

void list(const Options& options) {
  const volume::Rounds rounds = rounds_in(options.state);
  const auto findings = volume::Findings::of(Path(options.state) / "volume");
  Json all = Json::array();
  std::vector<Row> rows{{"ROUND", "TIME", "AGE", ""}};
  for (const volume::Round& round : rounds.all()) {
    const double age = (real_time() - round.time) / 1.0s;
    const size_t damaged = findings.damage_in(rounds, round).size();
    all.push_back({{"round", round.number},
                   {"time", round.time / 1.0s},
                   {"age_s", age},
                   {"damaged_blocks", damaged}});
    rows.push_back({std::to_string(round.number), describe_time(round.time), roughly(age),
                    damaged == 0 ? "" : fmt::format("{} damaged blocks", damaged)});
  }
  for (const std::string& sentence : rounds.unreadable()) report_warning("{}", sentence);
  if (!all.empty() && !findings.is_checked())
    report_warning("a mirror has yet to check all of this copy's blocks");
  if (options.json) {
    const Json listed{{"rounds", all}, {"unreadable_rounds", rounds.unreadable().size()}};
    return fmt::print("{}\n", listed.dump(2));
  }
  fmt::print("{}", rounds.is_empty() ? "There is no round yet.\n" : format_table(rows));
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
