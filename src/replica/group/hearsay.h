// How far the primary has said that the log goes, which a replica that is catching up has not seen.
#pragma once

#include <utility>

#include "base/position.h"

namespace understudy::replica {

class Hearsay {
 public:
  // Returns false after a gap in the news: there is then no telling how long ago that committed.
  bool heard(Index committed) {
    committed_ = committed;
    return std::exchange(in_touch_, true);
  }
  void lose_touch() { in_touch_ = false; }
  // A primary needs nobody's word.
  void became_primary() { in_touch_ = true; }
  // A new epoch may drop entries that the last primary called committed and no client saw.
  void epoch_changed() { committed_ = 0; }

  bool in_touch() const { return in_touch_; }
  Index committed() const { return committed_; }

 private:
  Index committed_ = 0;
  bool in_touch_ = false;
};

}  // namespace understudy::replica
