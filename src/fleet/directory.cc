#include "fleet/directory.h"

#include "base/error.h"
#include "base/own_address.h"
#include "fleet/draft.h"

namespace understudy::fleet {
namespace {

constexpr Duration kFetchTimeout = 5s;

const Json kStatus = {{"op", "status"}};
const Json kNews = {{"op", "news"}};

}  // namespace

Directory::Directory(const Path& own_file)
    : applied_{.text = config::read_config_text(own_file)}, config_(applied_.parse(own_file)) {
  applied_.text = Draft(applied_.text).text;
}

Directory::Directory(const Path& own_file, Applied applied)
    : applied_(std::move(applied)), config_(applied_.parse(own_file)) {}

bool Directory::adopt(const Applied& applied) {
  if (!applied.edition().supersedes(applied_.edition())) return false;
  INVARIANT(applied.fleet().descends_from(applied_.fleet()));
  if (applied.text != applied_.text) {
    config::Config next = applied.parse(config_.file);
    next.key_file = config_.key_file;
    config_ = std::move(next);
    differs_from_own_file_ = true;
  }
  applied_ = applied;
  return true;
}

void Directory::learn(const std::string& group, const Whereabouts& account) {
  Accounts& known = accounts_[group];
  known.try_emplace({account.founding, account.group}, account).first->second.learn(account);
}

void Directory::learn(const Directory& other) {
  adopt(other.applied_);
  for (const auto& [group, accounts] : other.accounts_) {
    for (auto& [identity, known] : accounts_[group]) known.is_led = false;
    for (const auto& [identity, account] : accounts) learn(group, account);
  }
}

Whereabouts Directory::whereabouts_of(const std::string& group) const {
  const auto found = accounts_.find(group);
  if (found == accounts_.end()) return {};
  const Founding founding = applied_.founding_of(group);
  std::optional<Whereabouts> best;
  for (const auto& [identity, account] : found->second) {
    if (!founding.admits(account)) continue;
    best ? best->learn(account) : void(best = account);
  }
  INVARIANT(!best || founding.admits(*best));
  return best.value_or(Whereabouts());
}

bool Directory::is_current_for(const std::vector<std::string>& pools) const {
  return has_majority_ || std::ranges::any_of(pools, [this](const std::string& pool) {
           return vouching_pools_.contains(pool);
         });
}

std::set<std::string> Directory::missing(const Wanted& is_wanted) const {
  std::set<std::string> names;
  for (const config::Group& group : config_.groups) {
    if (group.is_placed && is_wanted(group) && !whereabouts_of(group.name).is_led)
      names.insert(group.name);
  }
  return names;
}

size_t Directory::count_own_machines(const Calls& calls) const {
  const Edition own = applied_.edition();
  return std::ranges::count_if(config_.machines, [&](const config::Machine& machine) {
    const auto made = calls.find(machine.address);
    return made != calls.end() && made->second && !made->second->is_foreign_to(own);
  });
}

// One round of calls. If the machines are of two fleets, it hears them all.
std::vector<Answer> Directory::hear(const link::Keys& keys, const std::vector<Question>& questions,
                                    std::set<std::string> lacking, Calls& calls) {
  size_t answered = count_own_machines(calls);
  Edition latest = applied_.edition();
  bool are_divided = false;
  const auto suffices = [&](const Answer& answer) {
    if (!answer.reply.contains("replicas")) return false;
    ++answered;
    const auto edition = field<Edition>(answer.reply, "edition");
    are_divided |= edition.is_foreign_to(latest);
    if (edition.fleet && edition.supersedes(latest)) latest = edition;
    for (const Json& replica : answer.reply["replicas"]) {
      const Json& account = member(replica, "whereabouts");
      if (!account.is_object()) continue;
      const std::string group = text(replica, "group");
      learn(group, account);
      if (whereabouts_of(group).is_led) lacking.erase(group);
    }
    return lacking.empty() && !are_divided && 2 * answered > config_.machines.size();
  };
  std::vector<Answer> answers = ask_all(keys, questions, kAnswerTimeout, suffices);
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].failure == kNotAwaited) continue;
    std::optional<Edition>& said = calls[questions[i].node->address];
    if (answers[i]) said = field<Edition>(answers[i].reply, "edition");
  }
  return answers;
}

// Whoever has only its own file takes the fleet to which most of those nodes belong.
void Directory::fetch_latest(const link::Keys& keys, const std::vector<config::Node>& nodes,
                             const Calls& calls) {
  struct Offer {
    Edition edition;
    const config::Node* node = nullptr;
    size_t holders = 0;
    size_t kin = 0;
  };
  std::vector<Offer> offers;
  for (const config::Node& node : nodes) {
    const auto made = calls.find(node.address);
    if (made == calls.end() || !made->second) continue;
    const Edition edition = made->second.value_or(Edition());
    const auto same = std::ranges::find(offers, edition, &Offer::edition);
    same == offers.end() ? offers.push_back({edition, &node, 1}) : void(++same->holders);
  }
  for (Offer& offer : offers) {
    for (const Offer& other : offers)
      offer.kin += offer.edition.is_foreign_to(other.edition) ? 0 : other.holders;
  }
  std::ranges::sort(offers, std::greater(),
                    [](const Offer& each) { return std::pair(each.kin, each.edition.number); });
  for (const Offer& offer : offers) {
    if (!offer.edition.supersedes(applied_.edition())) continue;
    if (const Answer file = ask(keys, {offer.node, "", {{"op", "file"}}}, kFetchTimeout))
      adopt(file.reply);
  }
}

// A majority has stored each applied file, so one of those that answer tells of the latest.
void Directory::consult(const link::Keys& keys, const Wanted& is_wanted, bool asks_gateways) {
  for (auto& [group, accounts] : accounts_) {
    for (auto& [identity, known] : accounts) known.is_led = false;
  }
  vouching_pools_.clear();
  if (config_.machines.empty()) return;
  for (Calls calls;;) {
    has_majority_ = 2 * count_own_machines(calls) > config_.machines.size();
    std::set<std::string> lacking = missing(is_wanted);
    // A later file takes the place of `config_`.
    const std::vector<config::Node> machines(config_.machines.begin(), config_.machines.end());
    const std::vector<config::Gateway> gateways = config_.gateways;
    std::vector<Question> questions;
    for (const config::Node& machine : machines) {
      if (!calls.contains(machine.address)) questions.push_back({&machine, "", kStatus});
    }
    if (questions.empty() || (lacking.empty() && has_majority_)) return;
    const size_t first_gateway = questions.size();
    std::vector<config::Node> asked;
    for (const config::Gateway& gateway : gateways) {
      if (!asks_gateways || has_majority_ || calls.contains(gateway.address)) continue;
      questions.push_back({&gateway, "", kNews});
      asked.push_back(gateway);
    }
    const std::vector<Answer> answers = hear(keys, questions, std::move(lacking), calls);
    fetch_latest(keys, machines, calls);
    if (2 * count_own_machines(calls) > config_.machines.size()) continue;
    fetch_latest(keys, asked, calls);
    for (size_t i = first_gateway; i < answers.size(); ++i) {
      const auto theirs = field<Edition>(answers[i].reply, "edition");
      const Edition own = applied_.edition();
      if (field<bool>(answers[i].reply, "is_current") && (theirs == own || own.supersedes(theirs)))
        vouching_pools_.insert(static_cast<const config::Gateway*>(questions[i].node)->pool);
    }
  }
}

bool Directory::consult_own_machine(const link::Keys& keys, const Wanted& is_wanted) {
  const auto own = std::ranges::find_if(config_.machines, [](const config::Machine& machine) {
    return is_own_address(machine.address.address);
  });
  if (own == config_.machines.end()) return false;
  const std::vector<config::Node> machine{*own};
  Calls calls;
  const bool has_answered{hear(keys, {{machine.data(), "", kStatus}}, {}, calls).front()};
  fetch_latest(keys, machine, calls);
  return has_answered && missing(is_wanted).empty();
}

config::Config Directory::config() const {
  config::Config config = config_;
  for (config::Group& group : config.groups) {
    if (group.is_placed) whereabouts_of(group.name).write_into(group);
  }
  return config;
}

}  // namespace understudy::fleet
