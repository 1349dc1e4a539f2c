#include "replica/process/history.h"

#include "base/report.h"

namespace understudy::replica {
namespace {

using nlohmann::json;

constexpr size_t kMostEvents = 100;

}  // namespace

History::List::List(Path path) : file(std::move(path)) {
  try {
    if (exists(file)) events = json::parse(read_file(file)).get<std::vector<json::object_t>>();
  } catch (const std::exception& error) {
    report_warning("the earlier events in {} are lost: {}", file.string(), error.what());
  }
}

History::History(const Path& state, std::string name)
    : name_(std::move(name)),
      takeovers_(state / "history"),
      resumptions_(state / "resumptions"),
      changes_(state / "changes"),
      drains_(state / "drains") {}

void History::note_drained(const Host& host, json peers) {
  add(drains_, host.real_time(), {{"peers", std::move(peers)}});
}

json History::last_drained() const {
  return drains_.events.empty() ? json() : drains_.events.back().value("peers", json());
}

void History::note_change(const Host& host, json event) {
  add(changes_, host.real_time(), std::move(event));
}

void History::follow(const Takeovers& takeovers, const log::Node& node, const Host& host) {
  if (!has_resumed_ && node.took_the_disks_word() && node.epoch_is_committed()) {
    has_resumed_ = true;
    add(resumptions_, host.real_time(), {{"epoch", node.epoch()}});
  }
  if (std::exchange(seen_, takeovers.count()) == takeovers.count()) return;
  const Takeover& takeover = takeovers.latest();
  add(takeovers_, takeover.real_time,
      {{"epoch", takeover.epoch},
       {"primary", name_},
       {"cause", takeover.cause},
       {"pause_ms", to_milliseconds(takeover.pause)}});
}

void History::add(List& list, Duration real_time, json event) {
  event["time"] = std::chrono::duration<double>(real_time).count();
  if (list.events.size() >= kMostEvents) list.events.erase(0);
  list.events.push_back(std::move(event));
  writer_.submit([list] {
    try {
      replace_file(list.file,
                   bytes_of(list.events.dump(-1, ' ', false, json::error_handler_t::replace)));
    } catch (const std::exception& error) {
      report_warning("cannot record an event in {}: {}", list.file.string(), error.what());
    }
  });
}

}  // namespace understudy::replica
