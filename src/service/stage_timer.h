// Times the stages that numbered work passes through, and explains each long wait. It only watches
// how far each stage has got at every turn of its owner's loop, so stages may overlap or be idle,
// and the data path carries no timestamps. It does no I/O and reads no clock.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "service/histogram.h"

namespace understudy::service {

class StageTimer {
 public:
  static constexpr Duration kPause = 100ms;
  static constexpr Duration kBetweenReports = 5s;

  struct Stage {
    std::string_view name;
    std::string_view blame;  // What a long wait here means. Empty if it only spans other stages.
  };

  // The work in (left, entered] is in the stage. What `entered` takes back is forgotten.
  struct Span {
    uint64_t entered = 0;
    uint64_t left = 0;
  };

  // What else is amiss just now. It is asked only while something has waited long.
  using Circumstances = std::function<std::vector<std::string>()>;

  // One stall holds up many stages, so list causes before their effects: of those that waited
  // long, the first is blamed. The stage "loop", for turns that come late, goes before them all.
  StageTimer(std::span<const Stage> stages, Circumstances circumstances);

  // Takes a span for each stage, and when the next turn is due. Returns a line for the log, if it
  // is time to tell of pauses.
  std::optional<std::string> turn(std::span<const Span> spans, Instant now, Instant deadline);

  // What enters a stage in one turn counts once.
  StageHistograms histograms() const;

 private:
  struct Arrival {
    uint64_t through;
    Instant at;
  };

  struct Track {
    void follow(Span span, Instant now);

    Stage stage;
    Histogram histogram;
    uint64_t entered = 0;
    std::deque<Arrival> waiting;
    Duration wait{};  // The longest that goes on, or that ended in this turn.
    Duration peak{};  // The longest since the oldest wait of any stage began.
    Instant peak_at;
    Duration unreported{};
  };

  Duration find_peaks(Instant now);
  std::string_view blame() const;
  void note_pause(Duration length, Instant now);
  std::string take_report();

  std::vector<Track> tracks_;
  Circumstances ask_circumstances_;
  Instant due_ = kNever;
  std::set<std::string> circumstances_;
  bool in_pause_ = false;  // Until all waits are well below kPause.

  // The pauses since the last report.
  int pauses_ = 0;
  Instant began_;
  Duration longest_{};
  std::set<std::string_view> causes_;
  std::set<std::string> unreported_circumstances_;
  Instant next_report_ = Instant::min();
};

}  // namespace understudy::service
