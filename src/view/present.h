// Which version a view shows now. It asks for a newer one only while someone is looking.
#pragma once

#include <future>
#include <unordered_set>

#include "view/version.h"

namespace understudy::view {

class Present {
 public:
  // Blocks until it has the files as they are now, or throws. It runs on another thread.
  using Supply = std::function<Vouched()>;

  Present(Supply supply, std::function<void()> cancel, Path top, Duration max_age)
      : supply_(std::move(supply)),
        cancel_(std::move(cancel)),
        top_(std::move(top)),
        max_age_(max_age) {}

  // Waits if there is none that is young enough and still kept, and is null if none is to be had.
  std::shared_ptr<Version> get();
  // Likewise, for a look at that inode. It waits for a newer one if the inode is known to have
  // changed.
  std::shared_ptr<Version> get_for(Inode inode);
  // Has get_for() show every write that was acknowledged by now. Returns false if it cannot.
  bool catch_up();
  // As a first get(), but throws an Error that says why.
  void require();
  // Makes the supply give up, for good. Any thread may call it.
  void cancel() const { cancel_(); }
  // For how long the kernel may remember what the last get() showed. All such times end together,
  // before the version changes, so that one version's permissions never open another's files.
  // There are none just after catch_up(), when the next program may be about to start.
  Duration lease();
  // The replicas no longer have all of that checkpoint, which need not be the present one.
  void discard(const volume::FetchedFiles* overtaken);
  // Lets go of what has grown too old, so that no replica keeps it for nobody.
  void tidy();

 private:
  bool renew();
  bool is_young(Instant as_of) const;
  bool has_arrived() const;
  Vouched fetch() const;
  void ask();
  void adopt(const Vouched& vouched);
  void take_next();

  Supply supply_;
  std::function<void()> cancel_;
  Path top_;
  Duration max_age_;
  std::shared_ptr<Version> version_;
  Instant as_of_;
  std::function<bool()> is_kept_;
  decltype(Vouched::take_changes) take_changes_;
  std::unordered_set<Inode> changed_;  // After the version, and by `changes_as_of_`.
  Instant changes_as_of_;
  Instant lease_end_;
  Instant remembered_until_;  // The end of the last lease that the kernel was given.
  Instant caught_up_at_;
  std::string failure_;
  Instant failed_at_;
  std::future<Vouched> next_;
};

}  // namespace understudy::view
