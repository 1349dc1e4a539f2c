#include "fleet/directory.h"

#include "base/own_address.h"

namespace understudy::fleet {
namespace {

constexpr Duration kFetchTimeout = 5s;

using Accounts = std::map<std::string, Whereabouts>;

Accounts accounts_in(const Answer& answer) {
  Accounts accounts;
  for (const Json& replica : member(answer.reply, "replicas")) {
    const Json& account = member(replica, "whereabouts");
    if (account.is_object()) accounts[text(replica, "group")] = account;
  }
  return accounts;
}

}  // namespace

Directory::Directory(const Path& own_file)
    : Directory(own_file, {.text = config::read_config_text(own_file)}) {}

Directory::Directory(const Path& own_file, Applied applied)
    : applied_(std::move(applied)), config_(applied_.parse(own_file)) {}

bool Directory::adopt(const Applied& applied) {
  if (!applied.edition().supersedes(applied_.edition())) return false;
  if (applied.text != applied_.text) {
    config::Config next = applied.parse(config_.file);
    next.key_file = config_.key_file;
    config_ = std::move(next);
  }
  applied_ = applied;
  return true;
}

void Directory::learn(const Directory& other) {
  adopt(other.applied_);
  for (const auto& [group, account] : other.whereabouts_) {
    Whereabouts& known = whereabouts_.try_emplace(group, account).first->second;
    known.is_led = false;
    known.learn(account);
  }
}

std::set<std::string> Directory::missing(const Wanted& is_wanted,
                                         const std::set<std::string>& led) const {
  std::set<std::string> names;
  for (const config::Group& group : config_.groups) {
    if (group.is_placed && is_wanted(group) && !led.contains(group.name)) names.insert(group.name);
  }
  return names;
}

void Directory::consult(const link::Keys& keys, const Wanted& is_wanted) {
  for (auto& [group, known] : whereabouts_) known.is_led = false;
  std::set<std::string> led;
  std::set<Endpoint> asked;
  bool was_answered = false;
  // What runs beside a replica asks often, and its own machine knows enough.
  for (bool only_here = missing(is_wanted, led).size() <= 1;; only_here = false) {
    std::set<std::string> lacking = missing(is_wanted, led);
    if (was_answered && lacking.empty()) return;
    std::vector<Question> questions;
    for (const config::Machine& machine : config_.machines) {
      if (asked.contains(machine.address)) continue;
      if (only_here && !is_own_address(machine.address.address)) continue;
      questions.push_back({&machine, "", {{"op", "status"}}});
    }
    if (questions.empty() && !only_here) return;
    const auto hear = [&](const Answer& answer) {
      for (const auto& [group, account] : accounts_in(answer)) {
        whereabouts_.try_emplace(group, account).first->second.learn(account);
        if (!account.is_led) continue;
        led.insert(group);
        lacking.erase(group);
      }
      // A machine that has only just been installed may have yet to hear of the applied file.
      was_answered |= answer && field<Edition>(answer.reply, "edition").number > 0;
      return lacking.empty() && (was_answered || !led.empty());
    };
    const std::vector<Answer> answers = ask_all(keys, questions, kAnswerTimeout, hear);
    was_answered |= !led.empty();
    Edition latest = applied_.edition();
    const config::Node* source = nullptr;
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i].failure != kNotAwaited) asked.insert(questions[i].node->address);
      const auto edition = field<Edition>(answers[i].reply, "edition");
      if (!edition.supersedes(latest)) continue;
      latest = edition;
      source = questions[i].node;
    }
    if (source == nullptr) continue;
    if (latest.digest == applied_.edition().digest) {
      applied_.number = latest.number;
    } else if (const Answer file = ask(keys, {source, "", {{"op", "file"}}}, kFetchTimeout)) {
      adopt(file.reply);
    }
  }
}

config::Config Directory::config() const {
  config::Config config = config_;
  for (config::Group& group : config.groups) {
    const auto found = whereabouts_.find(group.name);
    if (group.is_placed && found != whereabouts_.end()) found->second.write_into(group);
  }
  return config;
}

}  // namespace understudy::fleet
