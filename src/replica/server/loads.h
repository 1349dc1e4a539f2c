// Follows the reads that the server's threads are parked on, and which of them this replica's disk
// has finished. Only the primary's count, and it logs them. See runtime/fs/parking.h.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "runtime/channel/protocol.h"

namespace understudy::replica {

class Loads {
 public:
  void delivered(Index index, const runtime::Loaded& logged);
  void ran(const runtime::Ran& ran, Instant now);
  // The runtime's own news.
  void loaded(const runtime::Loaded& news, Instant now);
  // The disk is done with these, though they do not count as loaded yet.
  void excuse(const std::vector<volume::Portion>& portions);
  // Those that this replica or a peer has asked for, and that the log does not have yet.
  void ask_for(const runtime::Eras& eras);
  const runtime::Eras& eras() const { return eras_; }

  // For a primary. Its predecessors may have left finished loads unlogged.
  void set_logging(bool logs);
  // Whether a thread waits for something in the news. The rest can go with any later entry.
  bool is_awaited() const { return is_awaited_; }
  std::optional<runtime::Loaded> take_news();

  // How much longer a read has taken than a busy disk would explain. The whole server has been
  // `stalled` by one for so long.
  Duration overdue(Duration stalled, Instant now) const;

 private:
  using Portion = volume::Portion;

  bool stop_waiting(const Portion& portion);

  std::deque<std::pair<Index, std::vector<Portion>>> logged_;  // In entries that have yet to run.
  // What threads wait for is in one of these two.
  std::map<Portion, Instant> unfinished_;
  std::set<Portion> finished_;
  std::multiset<Instant> wanted_at_;  // The times in `unfinished_`.
  // Finished during the running entry, whose Ran may yet say that they are wanted.
  std::set<Portion> early_;
  std::set<Portion> excused_;
  Instant last_finish_;
  runtime::Eras eras_;
  runtime::Eras logged_eras_;

  bool logs_ = false;
  std::set<Portion> unlogged_;
  std::vector<volume::BlockName> lost_, found_;
  bool is_awaited_ = false;
};

}  // namespace understudy::replica
