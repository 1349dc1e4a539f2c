#include "cli/apply.h"

#include <set>

#include "base/report.h"
#include "config/reload.h"

namespace understudy::cli {
namespace {

// Each machine reads the whole file, and then writes it to its disk.
constexpr Duration kFileTimeout = 4s;

// The machines of the present file and of the next, with what they have.
class Application {
 public:
  Application(const Cluster& cluster, std::string text)
      : cluster_(cluster),
        next_{.text = std::move(text), .foundings = cluster.directory().applied().foundings},
        config_(next_.parse(cluster.config().file)) {}

  uint64_t run(const NextFile& wish) {
    config_.require_ports();
    if (config_.machines.empty()) throw Error("the file has no [[machine]] to apply it to");
    survey();
    if (present_.number > 0) check_changes();
    if (!wish.accepts_removals) {
      check_removals();
      check_gateways();
    }
    for (const std::string& group : wish.founded) next_.foundings[group] = next_.number;
    for (const auto& [group, founding] : wish.revived) next_.foundings[group] = founding;
    const Json applied = next_;
    require_majority(ask({{"op", "promise"}, {"applied", applied}, {"after", present_}}),
                     "nothing has changed");
    const std::vector<Answer> answers =
        ask({{"op", "spread"}, {"applied", applied}, {"promised", true}});
    const size_t count =
        require_majority(answers, "the file may yet spread, or may not: run this again");
    fmt::print("File {} is applied. {} of {} machines have it{}\n", next_.number, count,
               config_.machines.size(),
               count < config_.machines.size() ? ", and the others get it when they return." : ".");
    tell_gateways();
    return next_.number;
  }

 private:
  void survey() {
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
    for (const Answer& status : statuses_) {
      const auto edition = field<fleet::Edition>(status.reply, "edition");
      if (edition.supersedes(present_) && present_.number == 0) throw FileMissed();
      if (edition.supersedes(present_))
        throw Error(
            "another `apply` has come first, or the machines were slow to answer. Nothing has "
            "changed, so run this again");
      next_.number = std::max(
          {next_.number, edition.number + 1, field<uint64_t>(status.reply, "promised") + 1});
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

  // Of the next file's machines, so that dead ones can be taken out however many they are.
  size_t require_majority(const std::vector<Answer>& answers, std::string_view outcome) const {
    size_t count = 0;
    std::string example;
    for (size_t i = 0; i < config_.machines.size(); ++i) {
      count += answers[i] ? 1 : 0;
      if (!answers[i])
        example = fmt::format("machine {}: {}", machines_[i].name, answers[i].failure);
      if (answers[i].refused && statuses_[i]) throw Error("{}; {}", example, outcome);
    }
    if (2 * count > config_.machines.size()) return count;
    throw Error("only {} of the file's {} machines answer, and it takes a majority ({}); {}", count,
                config_.machines.size(), example, outcome);
  }

  void tell_gateways() const {
    std::vector<Question> questions;
    for (const config::Gateway& gateway : config_.gateways)
      questions.push_back({&gateway, "", {{"op", "spread"}, {"applied", next_}}});
    const std::vector<Answer> answers = cluster_.ask_all(questions, kFileTimeout);
    for (size_t i = 0; i < answers.size(); ++i) {
      const std::string trouble =
          answers[i] ? text(answers[i].reply, "trouble") : answers[i].failure;
      if (!trouble.empty())
        report_warning("gateway {} does not go by it yet: {}", questions[i].node->name, trouble);
    }
  }

  const Cluster& cluster_;
  fleet::Applied next_;
  const config::Config config_;
  fleet::Edition present_;
  std::vector<config::Machine> machines_;  // The next file's come first.
  std::vector<Answer> statuses_;
};

}  // namespace

uint64_t apply_file(const Cluster& cluster, const NextFile& next) {
  return Application(cluster, next.text).run(next);
}

}  // namespace understudy::cli
