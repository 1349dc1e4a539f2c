#include "runtime/driver/program.h"

#include <fcntl.h>
#include <sodium.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "base/error.h"
#include "volume/manifest.h"
#include "volume/program.h"

namespace understudy::runtime {
namespace {

std::array<uint64_t, 4> hash_of_program(ByteView content) {
  std::array<uint64_t, 4> hash{};
  crypto_generichash(reinterpret_cast<uint8_t*>(hash.data()), sizeof hash, content.data(),
                     content.size(), nullptr, 0);
  return hash;
}

Fd program_in_memory(const char* name) {
  constexpr unsigned kFlags = MFD_CLOEXEC | MFD_ALLOW_SEALING;
  constexpr unsigned kExecutable = 0x10;  // MFD_EXEC, which Linux refuses before 6.3.
  const int file = memfd_create(name, kFlags | kExecutable);
  return Fd(
      must(file < 0 && errno == EINVAL ? memfd_create(name, kFlags) : file,
           "cannot hold the group's runtime in memory, for which vm.memfd_noexec must be 0 or 1"));
}

Path link_to(const Fd& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

Bytes read_whole(const Fd& file) {
  Bytes content(must(lseek(file.get(), 0, SEEK_END), "cannot read the runtime program"));
  content.resize(read_at(file.get(), content, 0));
  return content;
}

}  // namespace

Program::Program(Path path)
    : path_(std::move(path)), file_(open(path_.c_str(), O_RDONLY | O_CLOEXEC)) {
  must(file_ ? access(path_.c_str(), X_OK) : -1,
       "cannot run {}, which must be installed beside understudy", path_.string());
  id_ = {.release = UNDERSTUDY_VERSION, .hash = hash_of_program(read_whole(file_))};
}

Program::Program(ProgramId id, ByteView content)
    : path_("understudy-runtime"), file_(program_in_memory(path_.c_str())), id_(std::move(id)) {
  write_at(fd(), content, 0);
  must(fcntl(fd(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL),
       "cannot seal the runtime program");
}

bool Program::is_intact() const {
  return hash_of_program(read_whole(file_)) == id_.hash;
}

Bytes Program::content() const {
  Bytes content = read_whole(file_);
  if (hash_of_program(content) == id_.hash) return content;
  throw Error("{} has changed since this replica started: restart the replica", path_.string());
}

void Program::try_out() const {
  const Fd output(must(memfd_create("version", MFD_CLOEXEC), "memfd_create"));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  const std::array<const char*, 3> arguments{path_.c_str(), "--version", nullptr};
  pid_t child = 0;
  const int error = posix_spawn(&child, link_to(file_).c_str(), &actions, nullptr,
                                const_cast<char**>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw SystemError(error, "cannot run " + path_.string());
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  if (text_of(read_whole(output)) == describe_own_release()) return;
  throw Error("{} does not start, or is not of release {}: install it again", path_.string(),
              id_.release);
}

const Program& installed_program() {
  static const Program program(
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("understudy-runtime"));
  return program;
}

const Program& PinnedProgram::load(const Path& volume, const ProgramId& id, bool is_staged) try {
  require_runnable(id);
  if (installed_program().id() == id && installed_program().is_intact()) {
    loaded_.reset();
    return installed_program();
  }
  if (loaded_ && loaded_->id() == id) return *loaded_;
  const Bytes content = volume::read_program(volume, is_staged);
  if (hash_of_program(content) != id.hash) {
    throw volume::Damaged("{} lacks its runtime program, {}", volume.string(), id.name());
  }
  return loaded_.emplace(id, content);
} catch (const volume::Damaged& damage) {
  volume::report_damage(volume, damage.what());
}

void require_runnable(const ProgramId& id) {
  if (id.can_be_run()) return;
  throw Error("the group has moved to runtime {}, which release {} cannot run: install {} or later",
              id.name(), UNDERSTUDY_VERSION, id.release);
}

}  // namespace understudy::runtime
