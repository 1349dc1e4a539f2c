#include "runtime/host/failure.h"

#include <unistd.h>

#include "base/codec.h"
#include "runtime/host/replica.h"
#include "volume/disk.h"

namespace understudy::runtime {
namespace {

Failed::Cause cause_of(int error) {
  using enum Failed::Cause;
  if (error == EAGAIN || error == ENFILE) return kCrowded;
  // No disk answers with these.
  constexpr std::array kNotOfDisks{ENOMEM, EMFILE, EBADF, EFAULT, EINVAL};
  return std::ranges::count(kNotOfDisks, error) != 0 ? kCrashed : kDisk;
}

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
    return {cause_of(error.code()), error.what()};
  } catch (const std::system_error& error) {
    return {cause_of(error.code().value()), error.what()};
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
