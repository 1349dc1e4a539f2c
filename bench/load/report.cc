#include "load/report.h"

namespace understudy::load {
namespace {

double milliseconds(Duration duration) {
  return std::round(to_milliseconds(duration) * 1000) / 1000;
}

double seconds(Duration duration) {
  return milliseconds(duration) / 1000;
}

Json rates(const Tally& tally, Duration duration) {
  const auto rate = [&](uint64_t count, double unit) {
    return duration < 1ms ? 0 : std::round(count / unit / seconds(duration) * 100) / 100;
  };
  return {{"requests_per_second", rate(tally.replies, 1)},
          {"upload_mb_per_second", rate(tally.bytes_sent, 1e6)},
          {"download_mb_per_second", rate(tally.bytes_received, 1e6)},
          {"p50_ms", milliseconds(tally.latencies.percentile(.5))},
          {"p99_ms", milliseconds(tally.latencies.percentile(.99))},
          {"p999_ms", milliseconds(tally.latencies.percentile(.999))}};
}

Json buckets_of(const Histogram& latencies) {
  Json buckets = Json::array();
  for (const auto& [bound, count] : latencies.buckets()) {
    buckets.push_back({milliseconds(bound), count});
  }
  return buckets;
}

double own_cpu_seconds() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return seconds(used.tv_sec * 1s + used.tv_nsec * 1ns);
}

}  // namespace

Report::Report(const Workload& workload) : workload_(workload), targets_(workload.targets.size()) {}

void Report::Account::add(Phase phase, const Tally& tally) {
  whole_run.merge(tally);
  interval.merge(tally);
  if (phase == Phase::kMeasuring) measured.merge(tally);
  if (phase >= Phase::kMeasuring) worst_pause = std::max(worst_pause, tally.worst_pause);
}

void Report::Account::end_interval() {
  pauses_ms.push_back(milliseconds(interval.worst_pause));
  interval = {};
}

void Report::add(Phase phase, const std::vector<Tally>& tallies) {
  const Instant now = Clock::now();
  const Duration elapsed = now - std::exchange(last_addition_, now);
  if (phase == Phase::kConnecting) connecting_ += elapsed;
  if (phase == Phase::kMeasuring) measured_ += elapsed;
  total_.interval.stall = {};
  for (size_t i = 0; i < tallies.size(); ++i) {
    total_.add(phase, tallies[i]);
    targets_[i].add(phase, tallies[i]);
  }
}

double Report::unix_time(Instant instant) const {
  return seconds(start_by_calendar_.time_since_epoch() + (instant - start_));
}

Json Report::end_interval(Phase phase) {
  constexpr std::array kNames{"connecting", "warming up", "measuring", "draining", "verifying"};
  Json row{{"time", unix_time(last_addition_)},
           {"phase", kNames.at(static_cast<size_t>(phase))},
           {"connections", total().connected - std::min(total().connected, total().lost())},
           {"pause_ms", milliseconds(total_.interval.worst_pause)},
           {"unprobed_pause_ms", milliseconds(total_.interval.unprobed_pause)},
           {"small_pause_ms", milliseconds(total_.interval.small_pause)},
           {"upload_silence_ms", milliseconds(total_.interval.upload_silence)},
           {"stall_ms", milliseconds(total_.interval.stall)},
           {"own_lag_ms", milliseconds(total_.interval.own_lag)},
           {"resets", total().resets},
           {"wrong_bytes", total().wrong_bytes}};
  row.update(rates(total_.interval, last_addition_ - interval_start_));
  interval_start_ = last_addition_;
  timeline_.push_back(row);
  if (workload_.in_detail) timeline_.back()["latencies"] = buckets_of(total_.interval.latencies);
  total_.end_interval();
  for (Account& target : targets_) target.end_interval();
  return row;
}

Json Report::summarize(const Account& account) const {
  const Tally& tally = account.whole_run;
  Json summary{{"connected", tally.connected},
               {"verified", tally.verified},
               {"refused", tally.refused},
               {"resets", tally.resets},
               {"wrong_replies", tally.wrong_replies},
               {"wrong_bytes", tally.wrong_bytes},
               {"worst_pause_ms", milliseconds(account.worst_pause)},
               {"requests", account.measured.replies}};
  summary.update(rates(account.measured, measured_));
  return summary;
}

Json Report::pauses_by_second(const std::vector<ClientRecord>& clients) const {
  Json pauses = Json::array();
  for (size_t i = 0; i < clients.size(); ++i) {
    for (const auto& [second, pause] : clients[i].worst_by_second) {
      pauses.push_back({i, name_of(clients[i].role), unix_time(pause.start),
                        milliseconds(pause.length), pause.probed});
    }
  }
  return pauses;
}

Json Report::result(const std::vector<ClientRecord>& clients, Duration pause_limit) const {
  uint64_t unanswered = 0;
  uint64_t most_each_way = 0;
  Json pauses = Json::array();
  for (const ClientRecord& client : clients) {
    unanswered += client.unanswered;
    most_each_way = std::max(most_each_way, std::min(client.bytes_sent, client.bytes_received));
    if (client.worst_pause == 0ns) continue;
    pauses.push_back({client.target, name_of(client.role), unix_time(client.pause_start),
                      milliseconds(client.worst_pause)});
  }
  const bool intact = total().verified == clients.size() && total().lost() + unanswered == 0;
  Json result{{"passed", intact && total_.worst_pause < pause_limit},
              {"intact", intact},
              {"seed", workload_.seed},
              {"connections", clients.size()},
              {"unanswered", unanswered}};
  result.update(summarize(total_));
  result.update(Json{
      {"seconds", seconds(measured_)},
      {"busy_seconds", seconds(total_.measured.last_reply - std::min(total_.measured.first_request,
                                                                     total_.measured.last_reply))},
      {"connect_seconds", seconds(connecting_)},
      {"own_lag_ms", milliseconds(total_.measured.own_lag)},
      {"own_cpu_seconds", own_cpu_seconds()},
      {"most_bytes_each_way", most_each_way},
      {"errors", total().errors()},
      {"latencies", buckets_of(total_.measured.latencies)},
      {"timeline", timeline_},
      {"pauses", pauses}});
  if (workload_.in_detail) result["pauses_by_second"] = pauses_by_second(clients);
  for (size_t i = 0; i < targets_.size(); ++i) {
    Json target{{"address", workload_.targets[i].endpoint.text()}};
    target.update(summarize(targets_[i]));
    target["pauses_ms"] = targets_[i].pauses_ms;
    result["targets"].push_back(target);
  }
  return result;
}

std::string describe_interval(const Json& row) {
  const auto number = [&](const char* name) { return row[name].get<double>(); };
  return fmt::format(
      "{:<10} {:>6} open {:>7.0f} req/s {:>6.1f} MB/s up {:>6.1f} down  p99 {:>6.1f} ms  "
      "pause {:>6.1f} ms  {} resets  {} wrong bytes\n",
      row["phase"].get<std::string>(), number("connections"), number("requests_per_second"),
      number("upload_mb_per_second"), number("download_mb_per_second"), number("p99_ms"),
      number("pause_ms"), number("resets"), number("wrong_bytes"));
}

std::string describe_result(const Json& result) {
  const auto number = [&](const char* name) { return result[name].get<double>(); };
  std::string text;
  for (const Json& error : result["errors"]) text += error.get<std::string>() + "\n";
  return text + fmt::format(
                    "{:.0f} requests/s, {:.1f} MB/s up, {:.1f} MB/s down; latency p50 {:.2f} ms, "
                    "p99 {:.2f} ms, p99.9 {:.2f} ms\n"
                    "{}: {} of {} connections verified, {} refused, {} resets, {} wrong bytes, "
                    "{} requests unanswered, worst pause {:.1f} ms\n",
                    number("requests_per_second"), number("upload_mb_per_second"),
                    number("download_mb_per_second"), number("p50_ms"), number("p99_ms"),
                    number("p999_ms"), result["passed"] == true ? "PASSED" : "FAILED",
                    number("verified"), number("connections"), number("refused"), number("resets"),
                    number("wrong_bytes"), number("unanswered"), number("worst_pause_ms"));
}

}  // namespace understudy::load
