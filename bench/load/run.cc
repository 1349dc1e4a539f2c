#include "load/run.h"

namespace understudy::load {
namespace {

constexpr timespec kCollectionPeriod{0, 100'000'000};

}  // namespace

Run::Run(const Workload& workload, CellMaker make_cell, const Schedule& schedule,
         std::function<void(const Json&)> show_interval)
    : workload_(workload),
      schedule_(schedule),
      show_interval_(std::move(show_interval)),
      plans_(divide(workload)),
      report_(workload) {
  sigemptyset(&stop_signals_);
  for (const int signal : {SIGINT, SIGTERM}) sigaddset(&stop_signals_, signal);
  pthread_sigmask(SIG_BLOCK, &stop_signals_, nullptr);
  for (int i = 0; i < workload.threads; ++i) shifts_.push_back(std::make_unique<Shift>());
  for (const CellPlan& plan : plans_) {
    cells_.push_back(make_cell(*shifts_[plan.thread], workload, plan));
  }
}

Run::~Run() {
  for (const auto& shift : shifts_) shift->stop();
}

void Run::for_each_cell(const std::function<void(Cell&)>& action) {
  std::vector<std::future<void>> pending;
  pending.reserve(shifts_.size());
  for (const auto& shift : shifts_) {
    pending.push_back(shift->run([&] {
      for (const auto& cell : cells_) {
        if (&cell->shift() == shift.get()) action(*cell);
      }
    }));
  }
  for (const std::future<void>& done : pending) done.wait();
  for (std::future<void>& done : pending) done.get();
}

void Run::collect(Phase phase) {
  std::mutex mutex;
  std::vector<Tally> tallies(workload_.targets.size());
  busy_clients_ = 0;
  for_each_cell([&](Cell& cell) {
    size_t busy = 0;
    const Instant now = Clock::now();
    for (const auto& client : cell.clients()) {
      if (phase < Phase::kDraining) client->keep_alive(now);
      if (!client->busy()) continue;
      client->note_stall();
      ++busy;
    }
    cell.tally().own_lag = cell.shift().take_lag();
    const std::lock_guard lock(mutex);
    tallies[cell.plan().target].merge(std::exchange(cell.tally(), {}));
    busy_clients_ += busy;
  });
  report_.add(phase, tallies);
}

bool Run::spend(Phase phase, const std::function<bool()>& finished) {
  const bool timed = phase == Phase::kWarmingUp || phase == Phase::kMeasuring;
  Instant last_reply = Clock::now();
  Instant next_row = last_reply + schedule_.interval;
  while (true) {
    const uint64_t replies = report_.total().replies;
    // A request to stop is met already once the traffic has ended.
    const bool interrupted =
        sigtimedwait(&stop_signals_, nullptr, &kCollectionPeriod) > 0 && phase < Phase::kDraining;
    collect(phase);
    const Instant now = Clock::now();
    if (report_.total().replies != replies) last_reply = now;
    const bool done = finished();
    const bool over = done || interrupted || (!timed && now - last_reply > schedule_.patience);
    if (over || now >= next_row) {
      show_interval_(report_.end_interval(phase));
      next_row = std::max(next_row + schedule_.interval, now);
    }
    if (over) return done && !interrupted;
  }
}

void Run::offer_traffic() {
  for_each_cell([](Cell& cell) { cell.begin_traffic(); });
  const Instant warm = Clock::now() + schedule_.warm_up;
  if (schedule_.warm_up == 0ns || spend(Phase::kWarmingUp, [&] { return Clock::now() >= warm; })) {
    for_each_cell([](Cell& cell) {
      for (const auto& client : cell.clients()) client->forget_pauses();
    });
    const Instant end = schedule_.length == 0ns ? kNever : Clock::now() + schedule_.length;
    spend(Phase::kMeasuring, [&] { return Clock::now() >= end; });
  }
  for_each_cell([](Cell& cell) { cell.end_traffic(); });
  const auto quiet = [&] { return busy_clients_ == 0; };
  if (!spend(Phase::kDraining, quiet)) return;
  for_each_cell([](Cell& cell) { cell.begin_verifying(); });
  spend(Phase::kVerifying, quiet);
}

Json Run::execute() {
  const Tally& total = report_.total();
  const auto wanted = static_cast<uint64_t>(workload_.traffic.connections);
  for_each_cell([](Cell& cell) { cell.connect(); });
  if (spend(Phase::kConnecting, [&] { return total.connected == wanted || total.lost() != 0; }) &&
      total.lost() == 0) {
    offer_traffic();
  }
  for (const auto& shift : shifts_) shift->stop();
  std::vector<ClientRecord> records;
  for (const auto& cell : cells_) {
    for (const auto& client : cell->clients()) records.push_back(client->record());
  }
  return report_.result(records, schedule_.pause_limit);
}

}  // namespace understudy::load
