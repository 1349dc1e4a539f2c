// Visitors for a server whose protocol is unknown.
#include <fmt/format.h>

#include "check/visitors.h"

namespace understudy::check {
namespace {

constexpr int kCallersPerPort = 4;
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
    if (now - start_ < (phase_ + 1) * kPhase) return true;
    ++phase_;
    for (const uint32_t number : callers_) begin_phase(wire_.use(number));
    if (phase_ < 3) return true;
    if (traffic_.connections == 0) traffic_.problem = "no connection was established";
    return false;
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

  Wire& wire_;
  Instant start_;
  int phase_ = 0;
  std::vector<uint32_t> callers_;
};

}  // namespace

std::unique_ptr<Visitors> make_probes(Wire& wire, Instant now) {
  return std::make_unique<Probes>(wire, now);
}

}  // namespace understudy::check
