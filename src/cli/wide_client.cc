#include "cli/wide_client.h"

#include "cli/commands.h"

namespace understudy::cli {
namespace {

// A source that is short of disk still answers sooner.
constexpr Duration kLongestSilence = 30s;
// A router's queue seldom takes over a fifth of a round trip.
constexpr double kGain = 1.05;
constexpr int kSpare = 2;
// Requests may come so much faster than answers have, or the rate could never rise.
constexpr double kHaste = 1.25;
constexpr size_t kRatesKept = 64;
// An answer of index blocks, or an offer, says nothing of the rate.
constexpr size_t kLeastTimed = 256 * kKiB;

}  // namespace

WideClient::WideClient(const link::Keys& keys, Endpoint address, const link::Hello& hello)
    : hub_(loop_, keys), name_(hello.receiver) {
  for (Way& way : ways_) {
    way.dialer = link::Dialer(hub_, address, hello,
                              {.message = [&way, this](ByteView message) { take(way, message); },
                               .down = [this](const std::string& reason) { failure_ = reason; }});
  }
  wait_until([&] { return std::ranges::all_of(ways_, &link::Dialer::up, &Way::dialer); });
}

Bytes WideClient::receive() {
  wait_until([&] { return answers_.contains(taken_); });
  return std::move(answers_.extract(taken_++).mapped());
}

void WideClient::take(Way& way, ByteView answer) {
  if (way.asked.empty()) throw DecodeError("an answer came unasked");
  const Asked asked = way.asked.front();
  way.asked.pop_front();
  answers_[asked.number] = copy_of(answer);
  ++answered_;
  const Duration took = Clock::now() - asked.at;
  round_trip_ = std::min(round_trip_, took);
  if (answer.size() < kLeastTimed) return;
  rates_.push_back(static_cast<double>((answered_ - asked.answered_before) / (took / 1.0s)));
  if (rates_.size() > kRatesKept) rates_.pop_front();
}

// A connection that has met a loss gets fewer. After a pause, a whole window at once would overflow
// the path's queue, so requests are spaced.
Instant WideClient::deal(Instant now) {
  // Connections that have idled start slowly again, and a full window would make them overshoot.
  if (answered_ == sent_ || (now - std::exchange(dealt_at_, now)) / 2 > round_trip_) rates_.clear();
  const double rate = rates_.empty() ? 0 : std::ranges::max(rates_);
  const size_t window =
      std::max(kConnections, kSpare + static_cast<size_t>(kGain * rate * (round_trip_ / 1.0s)));
  const Duration spacing = rate == 0 ? 0ns : seconds(1 / (kHaste * rate));
  for (; !unsent_.empty() && sent_ - answered_ < window; unsent_.pop_front()) {
    if (now < next_at_) return next_at_;
    next_at_ = std::max(next_at_, now - kSpare * spacing) + spacing;
    Way& way =
        *std::ranges::min_element(ways_, {}, [](const Way& each) { return each.asked.size(); });
    way.asked.push_back({sent_++, now, answered_});
    way.dialer.send_bytes(unsent_.front());
  }
  return kNever;
}

void WideClient::wait_until(const std::function<bool()>& is_done) {
  for (const Instant deadline = Clock::now() + kLongestSilence;;) {
    const Instant next = deal(Clock::now());
    hub_.flush(Clock::now());
    if (!failure_.empty()) throw Error("\"{}\": {}", name_, failure_);
    if (is_done()) return;
    if (Clock::now() >= deadline) throw Error("\"{}\" does not answer", name_);
    loop_.wait(std::min({deadline, next, hub_.deadline()}));
  }
}

}  // namespace understudy::cli
