// A FUSE file system that shows a view, and the thread that serves it.
#pragma once

#include <atomic>
#include <thread>

#include "base/fd.h"
#include "view/present.h"

struct fuse_session;

namespace understudy::view {

class Calls;

class Session {
 public:
  // Mounts it at `where`, and unmounts it in the end. Only root's is open to other users. `ended`
  // is called on the serving thread, if someone else unmounts it.
  Session(Present& present, const Path& where, const std::string& source,
          std::function<void()> ended);
  // Serves a mount that the caller has made with this device, and leaves that mount behind, dead.
  Session(Present* present, Fd device, Gates gates = Gates::kNever);
  ~Session();

  // Someone else has unmounted it, or aborted its connection.
  bool has_ended() const { return has_ended_; }

 private:
  void start(const std::string& options, const Path& where, Gates gates);
  void serve(const std::stop_token& stop);

  Present* present_;
  std::function<void()> ended_ = [] {};
  std::atomic<bool> has_ended_ = false;
  bool unmounts_ = false;
  std::unique_ptr<Calls> calls_;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_;
  std::jthread thread_;
};

}  // namespace understudy::view
