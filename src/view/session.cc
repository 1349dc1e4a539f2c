#include "view/session.h"

#include <fcntl.h>
#include <poll.h>

#include "view/calls.h"

namespace understudy::view {
namespace {

constexpr int kTickMilliseconds = 100;

}  // namespace

Session::Session(Present& present, const Path& where, const std::string& source,
                 std::function<void()> ended)
    : present_(&present),
      ended_(std::move(ended)),
      unmounts_(true),
      session_(nullptr, fuse_session_destroy) {
  start(fmt::format("ro,nosuid,nodev,noatime,default_permissions,subtype=understudy,fsname={}{}",
                    source, geteuid() == 0 ? ",allow_other" : ""),
        where, Gates::kAlways);
}

Session::Session(Present* present, Fd device, Gates gates)
    : present_(present), session_(nullptr, fuse_session_destroy) {
  start("ro", fmt::format("/dev/fd/{}", device.release()), gates);
}

void Session::start(const std::string& options, const Path& where, Gates gates) {
  calls_ = std::make_unique<Calls>(present_, gates);
  fuse_args arguments{};
  for (const char* word : {"understudy", "-o", options.c_str()}) fuse_opt_add_arg(&arguments, word);
  const fuse_lowlevel_ops operations = Calls::operations();
  session_.reset(fuse_session_new(&arguments, &operations, sizeof operations, calls_.get()));
  fuse_opt_free_args(&arguments);
  if (!session_ || fuse_session_mount(session_.get(), where.c_str()) != 0) {
    throw Error("cannot mount on {}; it takes root, or the package fuse3 and a folder of your own",
                where.string());
  }
  calls_->attach(session_.get());
  // A call may be withdrawn between the poll and the read.
  must(fcntl(fuse_session_fd(session_.get()), F_SETFL, O_NONBLOCK), "cannot set up /dev/fuse");
  thread_ = std::jthread([this](const std::stop_token& stop) { serve(stop); });
}

Session::~Session() {
  if (present_ != nullptr) present_->cancel();
  thread_ = {};
  if (unmounts_) fuse_session_unmount(session_.get());
}

void Session::serve(const std::stop_token& stop) {
  fuse_buf buffer{};
  pollfd device{.fd = fuse_session_fd(session_.get()), .events = POLLIN};
  while (!stop.stop_requested()) {
    if (present_ != nullptr) present_->tidy();
    if (poll(&device, 1, kTickMilliseconds) <= 0) continue;
    const int size = fuse_session_receive_buf(session_.get(), &buffer);
    if (size > 0) {
      fuse_session_process_buf(session_.get(), &buffer);
    } else if (size != -EINTR && size != -EAGAIN) {
      has_ended_ = true;
      ended_();
      break;
    }
  }
  std::free(buffer.mem);
}

}  // namespace understudy::view
