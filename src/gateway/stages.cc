#include "gateway/stages.h"

#include "base/report.h"

namespace understudy::gateway {
namespace {

using service::StageTimer;

constexpr std::array<StageTimer::Stage, 3> kStages{{
    {"total", ""},
    {"settle", "the primary did not settle what it was sent"},
    {"backlog", "no link to a primary had room"},
}};

}  // namespace

Stages::Stages(const Core& core, std::string group)
    : core_(core),
      group_(std::move(group)),
      timer_(kStages, [this] { return circumstances(Clock::now()); }) {}

void Stages::turn(Instant now) {
  const Backlog::Progress batches = core_.progress();
  const std::array<StageTimer::Span, kStages.size()> spans{{{batches.begun, batches.settled},
                                                            {batches.sent, batches.settled},
                                                            {batches.begun, batches.sent}}};
  if (const auto line = timer_.turn(spans, now, core_.deadline())) {
    report_info("group \"{}\" had {}", group_, *line);
  }
}

std::vector<std::string> Stages::circumstances(Instant now) const {
  if (!core_.primary()) return {"no primary was in reach"};
  if (!core_.has_contact(now)) return {"it had no lease"};
  return {};
}

}  // namespace understudy::gateway
