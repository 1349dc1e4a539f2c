#include "tcp/turns.h"

#include <algorithm>
#include <numeric>

namespace understudy::tcp {
namespace {

// What is assumed of a new connection.
constexpr Duration kFirstCost = 16us;
constexpr uint64_t kFirstBytes = 64;
// No more is revealed before its cost is known, unless the connection has lately had more. It is
// about a client's first window, and doubles as that does.
constexpr uint64_t kLeastTrust = 16 * kKiB;
// Some servers take for granted that one read gets all of a small message.
constexpr uint64_t kNeverSplit = 1460;
constexpr uint64_t kLeastPart = 512;

constexpr Duration kLeastEstimate = 1us;
// Keeps products within 64 bits. Floating point would set flags that belong to the server.
constexpr Duration kLongest = 1s;
// A part that costs this much has its turn to itself. Cheaper ones are worth more in a batch.
constexpr Duration kAlone = 50us;
// Prices that come from batches are rough, so small differences give no one precedence.
constexpr Duration kLeastUse = 10us;

// A price forgets in so many turns, or so many rounds' worth of the server's time.
constexpr int kTurnsRemembered = 16;
constexpr int kRoundsRemembered = 4;

Offset trusted_through(const Account& account) {
  return account.priced + std::max(kLeastTrust, account.bytes);
}

bool has_only_its_end(const Account& account) {
  return account.is_complete && account.revealed + 1 == account.arrived;
}

void count_bytes(Account& account, Offset through) {
  if (through <= account.priced) return;
  account.bytes += through - std::exchange(account.priced, through);
}

}  // namespace

void Turns::line_up(Id id, Account& account) {
  if (length_ == 0ns) {
    account.revealed = account.arrived;
    return;
  }
  if (account.untimed_turns == 0) {
    // The server may be waiting for a whole message, or for the end, before it reads any.
    const bool may_wait = account.is_watched || account.is_complete;
    count_bytes(account, may_wait ? account.revealed : account.read);
  }
  const bool closes = has_only_its_end(account);
  if (!closes && account.revealed >= trusted_through(account)) {
    if (account.untimed_turns > 0) awaited_turn_ = untimed_.back().turn;
    return;
  }
  const bool is_light = account.used <= fair_share_ + length_ / 2;
  lines_[closes ? kClosing : is_light ? kLight : kCostly].push_back(id);
  account.is_in_line = true;
}

void Turns::begin_round(const Round& round) {
  if (lines_[kCostly].empty()) {
    fair_share_ += std::max<Duration>(length_ - std::reduce(spent_.begin(), spent_.end()), 0ns);
  }
  length_ = round.length;
  spent_ = {};
  while (!untimed_.empty() && untimed_.front().turn <= round.times.last) {
    const uint64_t turn = untimed_.front().turn;
    const std::optional<Duration> took = round.times.of(turn);
    Duration estimate{};
    for (auto part = untimed_.begin(); part != untimed_.end() && part->turn == turn; ++part) {
      estimate += part->estimate;
    }
    while (!untimed_.empty() && untimed_.front().turn == turn) {
      const Part part = untimed_.front();
      untimed_.pop_front();
      learn(part, took ? std::min(*took, kLongest) * part.estimate.count() / estimate.count() : part.estimate);
    }
  }
}

void Turns::learn(const Part& part, Duration took) {
  if (part.closes) {
    closing_cost_ += (took - closing_cost_) / 8;
    return;
  }
  Account* account = accounts_.account_of(part.id);
  if (account == nullptr) return;
  // One stall of the machine makes a price absurd. The next turn then outweighs it.
  const Duration memory = kRoundsRemembered * length_;
  const Duration kept =
      memory - std::clamp(std::max(took, part.estimate), memory / kTurnsRemembered, memory);
  account->cost = account->cost * kept.count() / memory.count() + took;
  account->bytes = account->bytes * kept / memory;
  count_bytes(*account, std::min(account->read, part.through));
  --account->untimed_turns;
  review(part.id, *account);
}

// Light connections never wait for what others have spent, and no line starves.
bool Turns::has_time_for(Line line) const {
  if (line == kLight) return spent_[line] < length_;
  return spent_[line] < length_ / 4 || std::reduce(spent_.begin(), spent_.end()) < length_;
}

Turns::Part Turns::plan(uint64_t turn, Id id, const Account& account) const {
  if (has_only_its_end(account)) {
    return {turn, id, account.arrived, std::max(closing_cost_, kLeastUse), true};
  }
  const Duration cost = account.cost + kFirstCost;
  const uint64_t bytes = account.bytes + kFirstBytes;
  uint64_t size = account.arrived - (account.is_complete ? 1 : 0) - account.revealed;
  if (size > kNeverSplit) {
    const Duration slice = length_ / std::clamp<int64_t>(std::ssize(lines_[kCostly]), 2, 8);
    const uint64_t trusted = std::max(trusted_through(account), account.revealed) - account.revealed;
    const uint64_t affordable = bytes * slice / cost;
    size = std::clamp(std::min(trusted, affordable), kLeastPart, size);
  }
  const auto estimate = std::clamp<Duration>(cost * size / bytes, kLeastEstimate, kLongest);
  return {turn, id, account.revealed + size, estimate};
}

const std::vector<Turns::Id>& Turns::begin_turn(uint64_t number) {
  chosen_.clear();
  for (const Line line : {kLight, kClosing, kCostly}) {
    if (chosen_.empty()) serve(line, number);
  }
  return chosen_;
}

void Turns::serve(Line line, uint64_t turn) {
  std::deque<Id>& waiting = lines_[line];
  while (!waiting.empty() && has_time_for(line)) {
    Account* account = accounts_.account_of(waiting.front());
    if (account == nullptr || account->revealed >= account->arrived) {
      if (account != nullptr) account->is_in_line = false;
      waiting.pop_front();
      continue;
    }
    const Part part = plan(turn, waiting.front(), *account);
    const bool is_alone = part.estimate >= kAlone;
    if (is_alone && !chosen_.empty()) return;
    waiting.pop_front();
    reveal(part, *account, line);
    if (is_alone) return;
  }
}

void Turns::reveal(const Part& part, Account& account, Line line) {
  chosen_.push_back(part.id);
  untimed_.push_back(part);
  spent_[line] += part.estimate;
  const Duration use = std::max(part.estimate, kLeastUse);
  account.used = std::min(std::max(account.used, fair_share_) + use, fair_share_ + length_);
  if (line == kCostly) fair_share_ += std::min(use, length_) / (std::ssize(lines_[kCostly]) + 1);
  account.revealed = part.through;
  account.is_in_line = account.is_watched = false;
  if (!part.closes) ++account.untimed_turns;
  review(part.id, account);
}

bool Turns::awaits_round() const {
  return !std::ranges::all_of(lines_, &std::deque<Id>::empty) ||
         (!untimed_.empty() && untimed_.front().turn <= awaited_turn_);
}

}  // namespace understudy::tcp
