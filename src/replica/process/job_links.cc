#include "replica/process/job_links.h"

namespace understudy::replica {

using runtime::Serving;
using runtime::ToCaller;

void JobLinks::accept(link::Link link) {
  const uint64_t number = ++next_caller_;
  link.set_handlers({
      .message =
          [number, this](const link::Message& received) {
            auto message = received.as<runtime::ToJob>();
            callers_.at(number).job = message.job;
            core_.requests().tell_job(std::move(message));
          },
      .down = [number, this](const std::string&) { callers_.erase(number); },
  });
  greet(callers_[number] = {std::move(link)});
}

void JobLinks::turn() {
  const auto tenure = core_.serving() ? std::optional(core_.takeovers().count()) : std::nullopt;
  if (std::exchange(tenure_, tenure) == tenure) return;
  for (auto& [number, caller] : callers_) greet(caller);
}

void JobLinks::send(const runtime::FromJob& reply) {
  for (auto& [number, caller] : callers_) {
    if (caller.job == reply.job) caller.link.send(ToCaller{reply});
  }
}

void JobLinks::greet(Caller& caller) const {
  caller.link.send(ToCaller{tenure_ ? Serving{core_.node().epoch()} : Serving{}});
}

}  // namespace understudy::replica
