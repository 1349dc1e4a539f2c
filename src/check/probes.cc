// Visitors for a server whose protocol is unknown.
#include <fmt/format.h>

#include <algorithm>

#include "check/visitors.h"

namespace understudy::check {
namespace {

constexpr int kCallersPerPort = 4;
constexpr int kLastPhase = 3;
constexpr Duration kPhase = 300ms;
constexpr std::string_view kLine = "GET / HTTP/1.0\r\n\r\n";

class Probes : public Visitors {
 public:
  Probes(Wire& wire, Instant now) : wire_(wire), start_(now) {
    for (const uint16_t port : wire.ports()) {
      for (int i = 0; i < kCallersPerPort; ++i) callers_.push_back(wire.dial(port));
    }
  }

  bool advance(Instant now) override {
    for (const uint32_t number : wire_.take_changed()) {
      traffic_.bytes_received += std::exchange(wire_.use(number).input, {}).size();
    }
    if (phase_ == kLastPhase) return awaits_reaction();
    if (now - start_ < (phase_ + 1) * kPhase) return true;
    if (++phase_ == 1) was_turned_away_ = count_ended() == std::ssize(callers_);
    for (const uint32_t number : callers_) begin_phase(wire_.use(number));
    return true;
  }

 private:
  // Every other caller stays silent.
  void begin_phase(Caller& caller) {
    if (phase_ == 1 && caller.was_established() && traffic_.connections++ % 2 == 0) {
      append(caller.output, bytes_of(kLine));
      traffic_.bytes_sent += kLine.size();
    }
    if (phase_ == 2) caller.closing = true;
  }

  ptrdiff_t count_ended() {
    return std::ranges::count_if(callers_,
                                 [&](uint32_t number) { return wire_.use(number).input_ended(); });
  }

  // A server that does not know the line may answer nothing, but it does hang up in the end.
  bool awaits_reaction() {
    traffic_.problem.clear();
    if (traffic_.bytes_received > 0) return false;
    if (traffic_.connections == 0) {
      traffic_.problem = "no connection was established";
    } else if (was_turned_away_) {
      traffic_.problem = "the server closed every connection at once, without a word";
    } else if (count_ended() == 0) {
      traffic_.problem =
          "the server listens, but neither answered nor closed any connection; if it waits for "
          "its own protocol, try it with --client";
      return true;
    }
    return false;
  }

  Wire& wire_;
  Instant start_;
  int phase_ = 0;
  bool was_turned_away_ = false;
  std::vector<uint32_t> callers_;
};

}  // namespace

std::unique_ptr<Visitors> make_probes(Wire& wire, Instant now) {
  return std::make_unique<Probes>(wire, now);
}

}  // namespace understudy::check
