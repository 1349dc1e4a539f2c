#include "runtime/host/failure.h"

#include <unistd.h>

#include "base/codec.h"
#include "runtime/host/replica.h"
#include "volume/disk.h"

namespace understudy::runtime {
namespace {

Failed describe_current_exception() {
  using enum Failed::Cause;
  try {
    throw;
  } catch (const LocalFailure& error) {
    return {error.cause(), error.what()};
  } catch (const volume::Damaged& error) {
    return {kDamaged, error.what()};
  } catch (const DecodeError& error) {
    return {kCrashed, fmt::format("cannot decode the log or the checkpoint: {}", error.what())};
  } catch (const SystemError& error) {
    // No disk answers with these.
    constexpr std::array kNotOfDisks{ENOMEM, EMFILE, ENFILE, EAGAIN, EBADF, EFAULT, EINVAL};
    return {std::ranges::count(kNotOfDisks, error.code()) != 0 ? kCrashed : kDisk, error.what()};
  } catch (const std::exception& error) {
    return {kCrashed, error.what()};
  } catch (...) {
    return {kCrashed, "internal error: an unknown exception"};
  }
}

}  // namespace

void fail_with_current_exception() {
  send_failure(describe_current_exception());
  before_failing();
  _exit(kFailedStatus);
}

}  // namespace understudy::runtime
