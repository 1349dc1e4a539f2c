// What is known of the host's files, and of names that it lacks. Each question costs a commit, so
// answers are kept, as replicated state, until the host's file changes, until a reload, or until
// there are too many.
#pragma once

#include <map>
#include <string>

#include "runtime/fs/host_node.h"

namespace understudy::runtime::fs {

// Paths are absolute, and free of links and dots.
class HostCache {
 public:
  // Null if the host has nothing there.
  Ref<HostNode> find(Thread& thread, const std::string& path, const Ahead& ahead);
  // Also null if the host refuses it. An error that may pass still ends the call.
  Ref<HostNode> find_readable(Thread& thread, const std::string& path);
  struct Found {
    Ref<HostNode> node;
    int error = 0;
  };
  Found find_despite_errors(Thread& thread, const std::string& path) {
    const Known& known = look_up_or_ask(thread, path, {});
    return {known.node, known.error};
  }
  void fail_if_covered(Thread& thread, const std::string& path);
  // The file or directory, either complete or with a content_error() that will last.
  Ref<HostNode> fetch(Thread& thread, const std::string& path);
  // Asks now for what will be needed soon. This path may hold links.
  void prefetch(const std::string& path, bool with_content);

  // The way to a mount must outlast a reload, which may happen on a host that lacks it. If `path`
  // is no directory or link, it becomes a directory.
  Ref<HostNode> pin(Thread& thread, const std::string& path);
  // Names and DT_* types.
  std::map<std::string, uint8_t> pinned_in(std::string_view directory) const;

  // Asks whether the next few of the remembered names have changed, if it is time to.
  void recheck();
  // Parks the thread until all that was remembered when its call began has been rechecked. If that
  // takes long, it is all forgotten instead.
  void await_recheck(Thread& thread);
  // Rechecks go by monotonic time, which stands in an outage. After one, this parks the thread
  // until the host has been asked again. Every look-up does so.
  void await_recheck_after_outage(Thread& thread);
  void note_outage();
  void take_answer(ByteView question, ByteView answer);
  // Keeps only what is pinned. Open files keep their content.
  void forget();
  void forget_covered();
  // Files that have lost a block are fetched again when they are next opened.
  void forget_lost();
  void forget_pins() { pinned_.clear(); }
  // Mapped files that the host no longer has as they were, as of the last pass of rechecks.
  const std::vector<std::string>& replaced() const { return replaced_; }
  // The one that answered last.
  uint64_t machine() const { return machine_; }
  // Changes whenever something is forgotten, or a pinned folder's permissions change.
  uint64_t generation() const { return generation_; }

  void fields(auto& archive) {
    archive(known_, pinned_, open_, restarts_, waiters_, name_bytes_, content_bytes_, generation_,
            recheck_from_, recheck_at_, passes_, wanted_passes_, fetches_, machine_, rechecking_,
            replaced_, doubted_until_);
  }

 private:
  struct Known {
    Ref<HostNode> node;
    int32_t error = 0;
    Sighting seen;
    uint64_t content_bytes = 0;  // What it has added to one of the two sums.
    uint64_t fetch = 0;          // Numbers the regular files, in the order that their content came.
    bool is_stuck = false;       // It is pinned, and in a recheck that has been given up.
  };

  struct OpenQuestion {
    uint64_t id = 0;
    std::string needed;  // The answer must settle this path, or its asker would ask for ever.
  };

  const Known* look_up(const std::string& path) const;
  const Known& look_up_or_ask(Thread& thread, const std::string& path, const Ahead& ahead);
  // Returns the path whose waiters the answer will wake.
  std::string ask(const HostQuestion& question, const std::string& needed);
  void ask_for_pieces(HostNode& node);
  void cancel_pieces(const std::string& path);
  void wake(const std::string& path);
  [[noreturn]] void wait(Thread& thread, const std::string& path);

  void make_room();
  bool make_room_for_content(uint64_t size);
  void drop_known(bool spare_fetches);
  void remember(const std::string& path, const Known& known);
  void take_walk(const WalkQuestion& question, WalkAnswer answer, const std::string& needed);
  void refresh(const std::string& pinned);
  void update_pinned(const WalkStep& step, const Sighting& seen);
  void take_first_piece(const WalkStep& step, const Piece& piece);
  void take_piece(const PieceQuestion& question, const Piece& piece);
  void take_recheck(const RecheckQuestion& question, const RecheckAnswer& answer);
  // Returns what `passes_` will be once all that is remembered now has been rechecked.
  uint64_t want_pass();
  void end_doubt_if_answered();
  void give_up_recheck();
  void end_recheck();
  void end_pass();
  void find_replaced();
  void forget_changed(const std::string& path);
  HostNode* node_without_content(const std::string& path) const;

  std::map<std::string, Known, std::less<>> known_;
  std::set<std::string, std::less<>> pinned_;
  std::map<Bytes, OpenQuestion> open_;
  std::map<std::string, uint32_t> restarts_;  // Of files that changed while being fetched.
  std::map<std::string, WaitQueue> waiters_;
  uint64_t name_bytes_ = 0;
  uint64_t content_bytes_ = 0;
  uint64_t generation_ = 1;
  RecheckQuestion rechecking_;  // Without names if none is awaited.
  std::string recheck_from_;
  Duration recheck_at_{};  // The greatest while a question is open.
  uint64_t passes_ = 0;
  uint64_t wanted_passes_ = 0;
  std::optional<Duration> doubted_until_;  // Then all is forgotten instead.
  uint64_t fetches_ = 0;
  uint64_t machine_ = 0;
  std::vector<std::string> replaced_;
};

HostCache& host_cache();

// Explains an error that came from the host, if it is a refusal of ours.
void report_host_error(std::string_view path, int error);

}  // namespace understudy::runtime::fs
