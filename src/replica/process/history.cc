#include "replica/process/history.h"

#include "base/report.h"

namespace understudy::replica {
namespace {

using nlohmann::json;

constexpr size_t kMostEvents = 100;

}  // namespace

History::History(const Path& state, std::string name)
    : file_(state / "history"), name_(std::move(name)) {
  try {
    if (exists(file_)) events_ = json::parse(read_file(file_)).get<std::vector<json::object_t>>();
  } catch (const std::exception& error) {
    report_warning("the earlier takeovers in {} are lost: {}", file_.string(), error.what());
  }
}

void History::add(const Takeovers& takeovers) {
  seen_ = takeovers.count();
  const Takeover& takeover = takeovers.latest();
  if (events_.size() >= kMostEvents) events_.erase(0);
  events_.push_back({{"time", std::chrono::duration<double>(takeover.real_time).count()},
                     {"epoch", takeover.epoch},
                     {"primary", name_},
                     {"cause", takeover.cause},
                     {"pause_ms", to_milliseconds(takeover.pause)}});
  writer_.submit([file = file_, events = events_] {
    try {
      replace_file(file, bytes_of(events.dump(-1, ' ', false, json::error_handler_t::replace)));
    } catch (const std::exception& error) {
      report_warning("cannot record the takeover: {}", error.what());
    }
  });
}

}  // namespace understudy::replica
