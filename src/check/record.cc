#include "check/record.h"

#include <sys/random.h>

#include "base/codec.h"
#include "base/report.h"
#include "base/worker.h"
#include "runtime/channel/cpu_profile.h"
#include "runtime/channel/entry.h"
#include "runtime/driver/host_fetch.h"
#include "runtime/driver/name_lookups.h"
#include "runtime/driver/runner.h"
#include "volume/stored.h"

namespace understudy::check {
namespace {

constexpr size_t kLargestRecording = 2 * kGiB;
// A server often opens several ports, one after the other.
constexpr Duration kSettling = 200ms;
// The runtime writes the server's logs in the background.
constexpr Duration kLogDelay = 50ms;

runtime::Start start_of(const ServerSpec& server) {
  runtime::Start start{.server = server, .cpu = runtime::host_cpu_profile()};
  must(getrandom(start.seed.data(), sizeof start.seed, 0), "getrandom");
  return start;
}

class Recorder {
 public:
  Recorder(const Trial& trial, const Path& state, const runtime::CountAt& loops,
           Recording& recording)
      : trial_(trial),
        recording_(recording),
        policy_(trial.policy),
        runner_(loop_, state),
        wire_(trial.server.virtual_address, start_),
        peers_(loop_, wire_, trial.stand_ins),
        controls_{start_of(trial.server), runtime::Outbound{trial.outbound}, loops} {
    policy_.data = trial.server.data;
  }

  void run() {
    for (;; runner_.wait(deadline())) {
      const Instant now = Clock::now();
      if (const std::optional<runtime::Ran> ran = runner_.poll()) take(*ran, now);
      if (auto loaded = runner_.take_loaded()) controls_.emplace_back(std::move(*loaded));
      wire_.exchange(now);
      const bool goes_on = visit(now);
      peers_.advance();
      wire_.exchange(now);
      if (entry_is_running_) continue;
      if (!goes_on) break;
      if (needs_entry(now)) send_entry(now);
    }
    recording_.peers = peers_.tried();
    recording_.calls = runner_.calls();
    runner_.checkpoint();
    std::this_thread::sleep_for(kLogDelay);
  }

 private:
  bool visit(Instant now) {
    if (size_ > kLargestRecording) {
      throw Error("the server has been given over {} GiB, which is more than a check can keep",
                  kLargestRecording / kGiB);
    }
    recording_.timed_out = now - start_ > trial_.time_limit;
    if (recording_.timed_out || recording_.exit_status) return false;
    if (trial_.until_exit) return true;
    if (!visitors_) {
      if (recording_.ports.empty() || now < start_ + recording_.time_to_listen + kSettling) {
        return true;
      }
      const uint16_t port = trial_.port != 0 ? trial_.port : *recording_.ports.begin();
      visitors_ = trial_.client.empty()
                      ? make_probes(wire_, now)
                      : make_client(loop_, wire_, trial_.client, port, trial_.as_caller);
    }
    const bool goes_on = visitors_->advance(now);
    recording_.traffic = visitors_->traffic();
    return goes_on;
  }

  bool needs_entry(Instant now) const {
    return !controls_.empty() || next_entry_ <= now || wire_.has_urgent_events(now);
  }

  Instant deadline() const {
    return entry_is_running_ ? kNever : std::min(next_entry_, wire_.deadline());
  }

  void send_entry(Instant now) {
    const runtime::ProposedPoints& proposed = runner_.proposed_points();
    if (const uint64_t count = proposed.count(); count > points_logged_)
      controls_.emplace_back(
          runtime::CountAt{proposed.after(std::exchange(points_logged_, count))});
    const SharedBytes events = wire_.take_events(now).encoded;
    const Duration real_time = std::chrono::system_clock::now().time_since_epoch();
    Bytes entry =
        encode(runtime::Entry{real_time, now - boot_, std::exchange(controls_, {}), events});
    runner_.run(kFirstIndex + recording_.steps.size() + 1, entry);
    size_ += entry.size();
    recording_.steps.push_back({std::move(entry)});
    entry_is_running_ = true;
  }

  void take(const runtime::Ran& ran, Instant now) {
    entry_is_running_ = false;
    recording_.steps.back().digest = ran.digest.digest;
    recording_.exit_status = ran.exit_status;
    recording_.notices.insert(recording_.notices.end(), ran.notices.begin(), ran.notices.end());
    next_entry_ = ran.next_timer ? boot_ + std::min<Duration>(*ran.next_timer, 24h) : kNever;
    if (ran.runnable) next_entry_ = now;
    for (const runtime::HostRequest& request : ran.requests) ask_host(request);

    wire_.apply_actions(ran.actions, now);
    if (wire_.ports().empty() || visitors_) return;
    if (recording_.ports.empty()) recording_.time_to_listen = now - start_;
    recording_.ports = wire_.ports();
  }

  void ask_host(const runtime::HostRequest& request) {
    const auto take = [this, id = request.id](Bytes answer) {
      controls_.emplace_back(runtime::HostAnswer{id, std::move(answer)});
    };
    if (lookups_.ask(request.request, policy_.version, take)) return;
    (runtime::waits_for_network(request.request) ? rechecker_ : reader_).submit([=, this] {
      loop_.post(std::bind_front(take, runtime::answer_host_request(request.request, policy_)));
    });
  }

  const Trial& trial_;
  Recording& recording_;
  runtime::HostPolicy policy_;
  EventLoop loop_;
  runtime::Runner runner_;
  const Instant start_ = Clock::now();
  const Instant boot_ = start_ - 1h;  // When the server's monotonic clock read zero.
  Wire wire_;
  Peers peers_;
  std::unique_ptr<Visitors> visitors_;
  std::vector<runtime::Control> controls_;
  bool entry_is_running_ = false;
  Instant next_entry_ = kNever;
  size_t size_ = 0;
  uint64_t points_logged_ = 0;
  Worker reader_;
  Worker rechecker_;
  runtime::NameLookups lookups_{loop_};
};

}  // namespace

void prepare_state(const Trial& trial, const Path& state) {
  create_directories(state / "volume");
  if (trial.server.uid == 0 && !trial.server.data.empty() && !volume::can_read_trusted_xattrs()) {
    report_warning("without CAP_SYS_ADMIN, the server's files lack any trusted.* attributes");
  }
  std::vector<volume::Import> imports = runtime::imports_for(trial.server, trial.policy);
  for (volume::Import& import : imports) import.takes_stale_files = true;
  volume::create(state / "volume", imports, kFirstIndex, {});
}

// As a group would, it begins again if a loop needs a counting point to end.
Recording record(const Trial& trial, const Path& state) {
  constexpr int kMostTries = 8;
  runtime::CountAt loops;
  for (int tries = 1;; ++tries) {
    Recording recording;
    try {
      Recorder(trial, state, loops, recording).run();
    } catch (const runtime::RuntimeStalled& stall) {
      recording.failure = stall.what();
      // The next try takes its own course, in which any process may be the one.
      for (runtime::CountingPoint point : stall.where.loops) {
        point.finder = {};
        loops.points.push_back(point);
      }
      if (!stall.where.loops.empty() && tries < kMostTries) continue;
    } catch (const Error& error) {
      recording.failure = error.what();
    }
    return recording;
  }
}

}  // namespace understudy::check
