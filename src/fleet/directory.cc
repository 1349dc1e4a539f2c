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
    differs_from_own_file_ = true;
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

Whereabouts Directory::whereabouts_of(const std::string& group) const {
  const auto found = whereabouts_.find(group);
  const bool is_known =
      found != whereabouts_.end() && found->second.founding >= applied_.founding_of(group);
  return is_known ? found->second : Whereabouts();
}

std::set<std::string> Directory::missing(const Wanted& is_wanted) const {
  std::set<std::string> names;
  for (const config::Group& group : config_.groups) {
    if (group.is_placed && is_wanted(group) && !whereabouts_of(group.name).is_led)
      names.insert(group.name);
  }
  return names;
}

// One round of calls, and then the latest file of which they tell.
void Directory::hear(const link::Keys& keys, const std::vector<Question>& questions,
                     std::set<std::string> lacking, Calls& calls) {
  size_t answered = std::ranges::count(calls, true, &Calls::value_type::second);
  const auto suffices = [&](const Answer& answer) {
    answered += answer ? 1 : 0;
    for (const auto& [group, account] : accounts_in(answer)) {
      whereabouts_.try_emplace(group, account).first->second.learn(account);
      if (whereabouts_of(group).is_led) lacking.erase(group);
    }
    return lacking.empty() && 2 * answered > config_.machines.size();
  };
  const std::vector<Answer> answers = ask_all(keys, questions, kAnswerTimeout, suffices);
  Edition latest = applied_.edition();
  const config::Node* source = nullptr;
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].failure != kNotAwaited) calls[questions[i].node->address] = bool{answers[i]};
    const auto edition = field<Edition>(answers[i].reply, "edition");
    if (!edition.supersedes(latest)) continue;
    latest = edition;
    source = questions[i].node;
  }
  if (source == nullptr) return;
  if (const Answer file = ask(keys, {source, "", {{"op", "file"}}}, kFetchTimeout))
    adopt(file.reply);
}

// A majority has stored each applied file, so one of those that answer tells of the latest.
void Directory::consult(const link::Keys& keys, const Wanted& is_wanted) {
  for (auto& [group, known] : whereabouts_) known.is_led = false;
  for (Calls calls;;) {
    std::vector<Question> questions;
    size_t answered = 0;
    for (const config::Machine& machine : config_.machines) {
      const auto made = calls.find(machine.address);
      if (made == calls.end()) questions.push_back({&machine, "", {{"op", "status"}}});
      answered += made != calls.end() && made->second ? 1 : 0;
    }
    std::set<std::string> lacking = missing(is_wanted);
    if (questions.empty() || (lacking.empty() && 2 * answered > config_.machines.size())) return;
    hear(keys, questions, std::move(lacking), calls);
  }
}

bool Directory::consult_own_machine(const link::Keys& keys, const Wanted& is_wanted) {
  const auto own = std::ranges::find_if(config_.machines, [](const config::Machine& machine) {
    return is_own_address(machine.address.address);
  });
  if (own == config_.machines.end()) return false;
  const Endpoint address = own->address;
  Calls calls;
  hear(keys, {{&*own, "", {{"op", "status"}}}}, {}, calls);
  return calls[address] && missing(is_wanted).empty();
}

config::Config Directory::config() const {
  config::Config config = config_;
  for (config::Group& group : config.groups) {
    if (group.is_placed) whereabouts_of(group.name).write_into(group);
  }
  return config;
}

}  // namespace understudy::fleet
