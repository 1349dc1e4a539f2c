#include "cli/apply.h"

#include <random>
#include <set>
#include <thread>

#include "base/report.h"
#include "cli/machines.h"
#include "cli/survey.h"
#include "config/reload.h"

namespace understudy::cli {
namespace {

// Each machine reads the whole file, and then writes it to its disk.
constexpr Duration kFileTimeout = 4s;
// By then a gateway has noticed that its groups are gone.
constexpr Duration kLongestNotice = 5s;
constexpr Duration kStorePollInterval = 10ms;

uint64_t draw_id() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>(1)(entropy);
}

// The machines of the present file and of the next, with what they have.
class Application {
 public:
  Application(const Cluster& cluster, std::string text)
      : cluster_(cluster),
        next_{.text = std::move(text), .foundings = cluster.directory().applied().foundings},
        config_(next_.parse(cluster.config().file)) {}

  fleet::Applied run(const NextFile& wish) {
    config_.require_ports();
    if (config_.machines.empty()) throw Error("the file has no [[machine]] to apply it to");
    survey_machines();
    survey_gateways(wish);
    if (present_.number > 0) check_changes();
    if (!wish.accepts_removals) {
      check_removals();
      check_gateways();
    }
    for (const auto& [group, id] : wish.founded) found(group, id);
    for (const auto& [group, founding] : wish.revived) next_.found(group, founding);
    if (begins_history_ || next_.fleet().histories.empty()) {
      Lineage fleet = next_.fleet();
      fleet.begin({fleet.age() + 1, draw_id()});
      next_.set_fleet(fleet);
    }
    INVARIANT(next_.edition().supersedes(present_));
    const Json applied = next_;
    have_gateways_check(applied);
    const std::vector<Answer> promises =
        ask({{"op", "promise"}, {"applied", applied}, {"after", present_}});
    for (size_t i = 0; i < config_.machines.size(); ++i) {
      if (promises[i].refused && statuses_[i])
        throw Error("machine {}: {}; nothing has changed", machines_[i].name, promises[i].failure);
    }
    require_majorities(promises, "nothing has changed");
    const size_t count =
        require_majorities(ask({{"op", "spread"}, {"applied", applied}, {"promised", true}}),
                           "the file may yet spread, or may not: run this again");
    fmt::print("File {} is applied. {} of {} machines have it{}\n", next_.number, count,
               config_.machines.size(),
               count < config_.machines.size() ? ", and the others get it when they return." : ".");
    tell_gateways();
    return next_;
  }

 private:
  void survey_machines() {
    machines_ = config_.machines;
    for (const config::Machine& old : cluster_.config().machines) {
      if (std::ranges::count(config_.machines, old.address, &config::Node::address) == 0)
        machines_.push_back(old);
    }
    std::vector<Question> questions;
    for (const config::Machine& machine : machines_)
      questions.push_back({&machine, "", {{"op", "status"}}});
    statuses_ = cluster_.ask_all(questions, Cluster::kAnswerTimeout);
    present_ = cluster_.directory().applied().edition();
    for (size_t i = 0; i < statuses_.size(); ++i) {
      const fleet::Edition edition = edition_of(machines_[i], statuses_[i]);
      if (edition.is_foreign_to(present_)) {
        statuses_[i] = {{}, kOfAnotherFleet};
        continue;
      }
      if (edition.supersedes(present_) && present_.number == 0) throw FileMissed();
      if (edition.supersedes(present_))
        throw Error(
            "another `apply` has come first, or the machines were slow to answer. Nothing has "
            "changed, so run this again");
      next_.number = std::max({next_.number, present_.number + 1, edition.number + 1,
                               field<uint64_t>(statuses_[i].reply, "promised") + 1});
    }
    // Those that are silent may have gone on by themselves, and must not prevail when they return.
    begins_history_ = present_.number == 0 || !is_majority_of(cluster_.config(), statuses_);
  }

  // A machine of 0.7.0 says only in the file itself of which fleet that is.
  fleet::Edition edition_of(const config::Machine& machine, const Answer& status) const {
    auto said = field<fleet::Edition>(status.reply, "edition");
    if (said.fleet || !said.supersedes(present_)) return said;
    const Answer file = cluster_.ask_all({{&machine, "", {{"op", "file"}}}}, kFileTimeout).front();
    return file ? file.reply.get<fleet::Applied>().edition() : said;
  }

  std::vector<Answer> ask_gateways(const Json& request, Duration patience) const {
    std::vector<Question> questions;
    for (const config::Gateway& gateway : config_.gateways)
      questions.push_back({&gateway, "", request});
    return cluster_.ask_all(questions, patience);
  }

  // When all machines are new, only the gateways remember the fleet that this one succeeds.
  void survey_gateways(const NextFile& wish) {
    wait_until_clear(
        [&]() -> std::string {
          news_ = ask_gateways({{"op", "news"}}, Cluster::kAnswerTimeout);
          for (size_t i = 0; i < news_.size() && present_.number == 0; ++i) {
            if (field<fleet::Edition>(news_[i].reply, "edition").number == 0 ||
                !field<bool>(news_[i].reply, "serves"))
              continue;
            return fmt::format(
                "gateway {} serves the groups of machines that this file lacks, or that do not "
                "answer. Nothing has changed",
                config_.gateways[i].name);
          }
          return "";
        },
        kLongestNotice);
    for (size_t i = 0; i < news_.size(); ++i) {
      const auto edition = field<fleet::Edition>(news_[i].reply, "edition");
      next_.number = std::max(next_.number, edition.number + 1);
      const Lineage theirs = edition.fleet.value_or(Lineage());
      if (theirs.age() <= next_.fleet().age() || !theirs.descends_from(next_.fleet())) continue;
      if (present_.number > 0 && !wish.accepts_removals) {
        throw Error(
            "gateway {} goes by a file that has taken the place of these machines'. Nothing has "
            "changed. To give that one up with all its groups, add --accept-removals",
            config_.gateways[i].name);
      }
      next_.set_fleet(theirs);
      begins_history_ = true;
    }
  }

  // A gateway that knew nothing of it would lead clients to the earlier group, after an outage from
  // which that one's machines return first.
  void found(const std::string& name, GroupId id) {
    for (size_t i = 0; i < news_.size() && next_.founding_of(name).number > 0; ++i) {
      if (!config_.group(name).uses(config_.gateways[i])) continue;
      const bool is_foreign =
          field<fleet::Edition>(news_[i].reply, "edition").is_foreign_to(present_);
      if (news_[i] && !is_foreign) continue;
      throw Error(
          "gateway {} must hear that the earlier group \"{}\" is given up, but {}. Nothing has "
          "changed. Start it; or take it out of the file, and never start it with its old disk",
          config_.gateways[i].name, name,
          is_foreign ? "it belongs to another fleet" : news_[i].failure);
    }
    const bool all_heed_ids = std::ranges::all_of(statuses_, [](const Answer& status) {
      return !status || field<fleet::Edition>(status.reply, "edition").fleet;
    });
    next_.found(name, {next_.number, id == 0 && all_heed_ids ? draw_id() : id});
  }

  void have_gateways_check(const Json& applied) const {
    if (next_.text == cluster_.directory().applied().text && present_.number > 0) return;
    std::vector<Question> questions;
    for (size_t i = 0; i < news_.size(); ++i) {
      if (news_[i])
        questions.push_back({&config_.gateways[i], "", {{"op", "check"}, {"applied", applied}}});
    }
    const std::vector<Answer> answers = cluster_.ask_all(questions, kFileTimeout);
    for (size_t i = 0; i < answers.size(); ++i) {
      if (const std::string why = text(answers[i].reply, "refusal"); !why.empty())
        throw Error("gateway {}: {}; nothing has changed", questions[i].node->name, why);
    }
  }

  void check_changes() const {
    const config::Config& before = cluster_.config();
    config::require_same_places(before, config_);
    for (const config::Group& group : config_.groups) {
      const auto old = std::ranges::find(before.groups, group.name, &config::Group::name);
      if (old == before.groups.end()) continue;
      if (group.is_placed && old->virtual_address != group.virtual_address) {
        throw Error(
            "group \"{}\" cannot change its address while it runs. Apply a file without it, then "
            "one with the new address, and run `understudy restart`. Its files are kept",
            group.name);
      }
      if (old->is_placed == group.is_placed) continue;
      throw Error(
          "group \"{}\" cannot {} `replicas` while it exists: restore a backup of it into a new "
          "group",
          group.name, group.is_placed ? "give up its" : "be given");
    }
  }

  [[noreturn]] static void refuse(const std::string& lack) {
    throw Error(
        "the file lacks {}. `understudy apply --show` prints the one that is applied. If you mean "
        "it, add --accept-removals",
        lack);
  }

  // A new gateway can start only once it is listed, so the last that works must stay until then.
  void check_gateways() const {
    const config::Config& before = cluster_.config();
    if (next_.text == cluster_.directory().applied().text) return;
    std::vector<Question> questions;
    for (const config::Gateway& gateway : before.gateways)
      questions.push_back({&gateway, "", {{"op", "news"}}});
    const std::vector<Answer> answers = cluster_.ask_all(questions, Cluster::kAnswerTimeout);
    std::set<std::string> working;
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i]) working.insert(questions[i].node->name);
    }
    const auto is_carried = [&](const config::Config& file, const config::Group& group) {
      return std::ranges::any_of(file.gateways_of(group), [&](const config::Gateway* each) {
        return working.contains(each->name);
      });
    };
    for (const config::Group& group : config_.groups) {
      const auto old = std::ranges::find(before.groups, group.name, &config::Group::name);
      if (old != before.groups.end() && is_carried(before, *old) && !is_carried(config_, group))
        refuse(fmt::format(
            "every gateway that now carries \"{}\": add and start the new ones first", group.name));
    }
  }

  // A file that is out of date would stop every group that has been created since.
  void check_removals() const {
    for (const config::Group& group : cluster_.config().groups) {
      if (std::ranges::count(config_.groups, group.name, &config::Group::name) == 0)
        refuse(fmt::format("the group \"{}\", which would stop", group.name));
      const bool is_unseen = group.is_placed && group.replicas.front().address == Endpoint() &&
                             next_.founding_of(group.name).number > 0;
      for (size_t i = config_.machines.size(); is_unseen && i < machines_.size(); ++i) {
        if (!statuses_[i] && config_.machine_at(machines_[i].address.address) == nullptr)
          refuse(fmt::format("the machine {}, which may have the only files of \"{}\"",
                             machines_[i].name, group.name));
      }
      for (const config::Node& replica : group.replicas) {
        const config::Machine* old = cluster_.config().machine_at(replica.address.address);
        if (group.is_placed && old != nullptr &&
            config_.machine_at(old->address.address) == nullptr)
          refuse(fmt::format("the machine {}, which has {} until `understudy retire`", old->name,
                             replica.name));
      }
    }
  }

  // Those that were silent a moment ago are not waited for again.
  std::vector<Answer> ask(const Json& request) const {
    std::vector<Question> questions;
    std::vector<size_t> numbers;
    for (size_t i = 0; i < machines_.size(); ++i) {
      if (!statuses_[i]) continue;
      questions.push_back({&machines_[i], "", request});
      numbers.push_back(i);
    }
    std::vector<Answer> answers = statuses_;
    const std::vector<Answer> fresh = cluster_.ask_all(questions, kFileTimeout);
    for (size_t i = 0; i < fresh.size(); ++i) answers[numbers[i]] = fresh[i];
    return answers;
  }

  bool is_majority_of(const config::Config& file, const std::vector<Answer>& answers) const {
    size_t count = 0;
    for (size_t i = 0; i < machines_.size(); ++i) {
      const config::Machine* listed = file.machine_at(machines_[i].address.address);
      count += answers[i] && listed != nullptr && listed->address == machines_[i].address ? 1 : 0;
    }
    return 2 * count > file.machines.size();
  }

  // Of the next file's machines, and within one history of the present one's too. So dead ones can
  // be taken out however many they are. Returns how many of the former have answered.
  size_t require_majorities(const std::vector<Answer>& answers, std::string_view outcome) const {
    const size_t count = std::ranges::count_if(std::span(answers).first(config_.machines.size()),
                                               [](const Answer& answer) { return bool{answer}; });
    if (is_majority_of(config_, answers) &&
        (begins_history_ || is_majority_of(cluster_.config(), answers)))
      return count;
    const auto worst = std::ranges::max_element(
        answers, {}, [](const Answer& answer) { return std::pair(answer.refused, !answer); });
    throw Error(
        "only {} of the file's {} machines agree, and it takes a majority (machine {}: {}); {}",
        count, config_.machines.size(), machines_[worst - answers.begin()].name, worst->failure,
        outcome);
  }

  void tell_gateways() const {
    std::vector<Answer> answers =
        ask_gateways({{"op", "spread"}, {"applied", next_}, {"has_majority", true}}, kFileTimeout);
    const Instant deadline = Clock::now() + kFileTimeout;
    for (size_t i = 0; i < answers.size(); ++i) {
      while (text(answers[i].reply, "trouble") == fleet::kYetToStore && Clock::now() < deadline) {
        std::this_thread::sleep_for(kStorePollInterval);
        answers[i] =
            fleet::ask(cluster_.keys(), {&config_.gateways[i], "", {{"op", "news"}}}, kFileTimeout);
      }
    }
    for (size_t i = 0; i < answers.size(); ++i) {
      const std::string trouble =
          answers[i] ? text(answers[i].reply, "trouble") : answers[i].failure;
      if (!trouble.empty())
        report_warning("gateway {} does not go by it yet: {}", config_.gateways[i].name, trouble);
    }
  }

  const Cluster& cluster_;
  fleet::Applied next_;
  const config::Config config_;
  fleet::Edition present_;
  std::vector<config::Machine> machines_;  // The next file's come first.
  std::vector<Answer> statuses_;
  std::vector<Answer> news_;  // From the next file's gateways.
  bool begins_history_ = false;
};

}  // namespace

fleet::Applied apply_file(const Cluster& cluster, const NextFile& next) {
  return Application(cluster, next.text).run(next);
}

}  // namespace understudy::cli
