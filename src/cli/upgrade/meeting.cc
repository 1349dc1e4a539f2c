#include "cli/upgrade/meeting.h"

#include <list>

#include "cli/upgrade/old_folder.h"
#include "link/transport/link.h"

namespace understudy::cli {

std::array<Progress, kReplicas> ask_progress(const Cluster& cluster, const config::Group& group,
                                             GroupId old_group) {
  const std::vector<Answer> answers = cluster.ask_replicas({&group}, {{"op", "status"}});
  std::array<Progress, kReplicas> progress;
  for (Slot slot = 0; slot < kReplicas; ++slot) {
    const Json& reply = answers[slot].reply;
    const GroupId id = group_id_of(reply);
    const bool is_related = old_group == 0 ? text(reply, "version") == UNDERSTUDY_VERSION
                                           : descends_from(id, old_group);
    if (is_related) progress.at(slot) = {id, field<bool>(reply, "formed")};
    progress.at(slot).refusal = text(reply, "refusal");
  }
  return progress;
}

GroupId group_id_of(const Json& replica) {
  return std::strtoull(text(replica, "group_id").c_str(), nullptr, 16);
}

struct Announcer::State {
  State(const Cluster& cluster, const config::Member& member, Progress first)
      : progress(std::move(first)),
        hub(loop, cluster.keys()),
        listener(hub, member.node().address, member.group.name, member.node().name,
                 [this](const link::Hello& hello, link::Link link) {
                   if (hello.purpose != link::Purpose::kAdmin) throw Error("it is being upgraded");
                   accept(std::move(link));
                 }) {}

  void accept(link::Link link) {
    const auto caller = callers.insert(callers.end(), std::move(link));
    caller->set_handlers({.message = [caller, this](ByteView) { answer(*caller); },
                          .down = [caller, this](const std::string&) { callers.erase(caller); }});
  }

  void answer(link::Link& caller) const {
    const Json status{
        {"version", UNDERSTUDY_VERSION}, {"role", "rebuilding"},
        {"why", "it is being upgraded"}, {"group_id", fmt::format("{:016x}", progress.group)},
        {"formed", progress.upgraded},   {"refusal", progress.refusal}};
    caller.send_bytes(bytes_of(status.dump()));
  }

  Progress progress;
  EventLoop loop;
  link::Hub hub;
  std::list<link::Link> callers;
  link::Listener listener;
};

Announcer::Announcer(const Cluster& cluster, const config::Member& member, Progress progress)
    : state_(std::make_unique<State>(cluster, member, std::move(progress))),
      thread_([&state = *state_](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          state.loop.wait(state.hub.deadline());
          state.hub.flush(Clock::now());
        }
      }) {}

Announcer::~Announcer() {
  thread_.request_stop();
  state_->loop.post([] {});
}

void Announcer::announce(Progress progress) {
  state_->loop.post(
      [&state = *state_, progress = std::move(progress)] { state.progress = progress; });
}

}  // namespace understudy::cli
