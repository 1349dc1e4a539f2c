// Everything that may block or fail happens before the process changes: the program is loaded into
// a new address space, which then takes the old one's place.
//
// There is no vDSO. Without one, every C library and Go make the plain system call, which is
// patched like any other.
#include "runtime/process/exec.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "runtime/carrier/processor.h"
#include "runtime/channel/cpu_profile.h"
#include "runtime/fs/fs.h"
#include "runtime/host/host.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/kernel.h"
#include "runtime/kernel/run_queue.h"
#include "runtime/memory/use_meter.h"
#include "runtime/process/calls.h"
#include "runtime/process/elf.h"
#include "runtime/process/futex.h"
#include "runtime/process/jobs.h"
#include "runtime/process/lifecycle.h"
#include "runtime/process/timers.h"
#include "volume/tree.h"

namespace understudy::runtime {
namespace {

using Words = std::vector<std::string>;

constexpr size_t kLongestWord = 128 * kKiB;
// As on Linux, the words and the pointers to them get a quarter of the stack's limit, within these.
constexpr uint64_t kLeastWordRoom = 128 * kKiB;
constexpr uint64_t kMostWordRoom = 6 * kMiB;
constexpr uint64_t kLeastStack = 4 * kMiB;
constexpr uint64_t kMostStack = 1 * kGiB;
constexpr size_t kLongestScriptLine = 256;
constexpr int kMostInterpreters = 5;
constexpr size_t kLongestName = 15;
constexpr int kCannotRun = 127;
constexpr int kNotExecutable = 126;

struct Invocation {
  int directory = AT_FDCWD;
  std::string path;
  int flags = 0;
  Words arguments;
  Words environment;
};

Words read_words(Address list) {
  Words words;
  for (size_t total = 0; list != 0; list += sizeof(Address)) {
    const auto word = guest::read<Address>(list);
    if (word == 0) break;
    words.emplace_back(guest::read_string(word, kLongestWord, E2BIG));
    total += words.back().size() + 1 + sizeof(Address);
    if (total > kMostWordRoom) fail(E2BIG);
  }
  return words;
}

// The words must fit both before and after a script's interpreter has joined them. Linux counts
// the pointers only before.
void require_room(const Thread& thread, const Invocation& call, size_t pointers) {
  uint64_t total = pointers * sizeof(Address) + call.path.size() + 1;
  for (const Words* words : {&call.arguments, &call.environment}) {
    for (const std::string& word : *words) total += word.size() + 1;
  }
  const uint64_t stack = thread.process->limits[RLIMIT_STACK].soft;
  if (total > std::clamp(stack / 4, kLeastWordRoom, kMostWordRoom)) fail(E2BIG);
}

std::string_view trim(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

// The interpreter and its optional argument, or nothing if this is not a script.
Words read_script_line(const Content& content) {
  std::array<uint8_t, kLongestScriptLine> start{};
  std::string_view line = text_of({start.data(), content.read(0, start)});
  if (!line.starts_with("#!")) return {};
  line = trim(line.substr(2, line.find_first_of(std::string_view("\n\0", 2)) - 2));
  if (line.empty()) fail(ENOEXEC);
  const size_t space = line.find_first_of(" \t");
  if (space == std::string_view::npos) return {std::string(line)};
  return {std::string(line.substr(0, space)), std::string(trim(line.substr(space)))};
}

Ref<Content> open_or_fail(Thread& thread, int directory, const std::string& path, int flags) {
  Ref<Content> content;
  checked(fs::open_program(thread, directory, path, flags, content));
  return content;
}

// Follows scripts to a binary, and rewrites the arguments as it goes.
Ref<Content> open_binary(Thread& thread, Invocation& call) {
  Ref<Content> content = open_or_fail(thread, call.directory, call.path, call.flags);
  std::string path = call.path;
  if (call.directory != AT_FDCWD && !path.starts_with('/')) path = content->path();
  for (int depth = 0; depth < kMostInterpreters; ++depth) {
    const Words line = read_script_line(*content);
    if (line.empty()) return content;
    call.arguments.front() = path;
    call.arguments.insert(call.arguments.begin(), line.begin(), line.end());
    path = line.front();
    content = open_or_fail(thread, AT_FDCWD, path, 0);
  }
  fail(ELOOP);
}

// A server may hand out addresses as ids, which must not recur in its next life. The spans are
// about Linux's.
constexpr uint64_t kSpanOfMappings = 4096 * kGiB;
constexpr uint64_t kSpanOfStack = 16 * kGiB;
constexpr uint64_t kSpanOfHeap = kGiB;

// Whole huge pages, where they can be, so that chance does not decide what fits on those.
uint64_t draw_shift(uint64_t span, uint64_t unit = kHugePageSize) {
  return host.random.next() % (span / unit) * unit;
}

// Fills a new stack from its top.
class StackBuilder {
 public:
  explicit StackBuilder(Address end) : top_(end - sizeof(Address)) {}

  Address top() const { return top_; }

  Address push(ByteView bytes) {
    top_ -= bytes.size();
    guest::write_bytes(top_, bytes);
    return top_;
  }

  Address push(const std::string& word) { return push(bytes_of({word.c_str(), word.size() + 1})); }

  // Returns the words' addresses and a null.
  std::vector<Address> push(const Words& words) {
    std::vector<Address> addresses(words.size() + 1);
    for (size_t i = words.size(); i-- > 0;) addresses[i] = push(words[i]);
    return addresses;
  }

  Address push_aligned(const std::vector<uint64_t>& table) {
    const size_t size = table.size() * sizeof(uint64_t);
    top_ -= (top_ - size) % 16;
    return push({reinterpret_cast<const uint8_t*>(table.data()), size});
  }

 private:
  Address top_;
};

std::vector<uint64_t> auxiliary_vector(const Credentials& credentials, StackBuilder& stack) {
  std::array<uint8_t, 16> random{};
  host.random.fill(random);
  // clang-format off
  return {AT_RANDOM, stack.push(random),
          AT_PLATFORM, stack.push(std::string("x86_64")),
          AT_HWCAP, emulate_cpuid(kernel.cpu, 1, 0).edx,
          AT_HWCAP2, 0,
          AT_PAGESZ, kPageSize,
          AT_CLKTCK, 100,
          AT_MINSIGSTKSZ, kShownSignalStackSize,
          AT_FLAGS, 0,
          AT_UID, credentials.uid.real, AT_EUID, credentials.uid.effective,
          AT_GID, credentials.gid.real, AT_EGID, credentials.gid.effective,
          AT_SECURE, credentials.acts_for_another()};
  // clang-format on
}

// Runs in the new space's carrier, and returns the entry point.
Address load(const Thread& thread, const Invocation& call, const ElfFile& program,
             const std::optional<ElfFile>& interpreter, ProgramImage& image) {
  AddressSpace& space = current_space();
  const uint64_t stack_size =
      page_floor(std::clamp(thread.process->limits[RLIMIT_STACK].soft, kLeastStack, kMostStack));
  const uint8_t execute = program.wants_executable_stack() ? PROT_EXEC : 0;
  const Address stack_top = kStackTop - draw_shift(kSpanOfStack);
  space.map({.range = {stack_top - stack_size, stack_top},
             .protection = static_cast<uint8_t>(PROT_READ | PROT_WRITE | execute),
             .kind = Region::kStack});
  const ElfFile::Loaded main = program.load(thread, kProgramBase + draw_shift(kSpanOfMappings));
  const ElfFile::Loaded loader = interpreter ? interpreter->load(thread, {}) : main;
  space.heap.start = space.heap.end = main.end + draw_shift(kSpanOfHeap, kPageSize);

  StackBuilder stack(stack_top);
  const Address path = image.environment_end = stack.push(call.path);
  const std::vector<Address> environment = stack.push(call.environment);
  image.environment = stack.top();
  std::vector<uint64_t> table = stack.push(call.arguments);
  image.arguments = stack.top();
  table.insert(table.begin(), call.arguments.size());
  table.insert(table.end(), environment.begin(), environment.end());
  const std::vector<uint64_t> auxiliary = auxiliary_vector(thread.credentials, stack);
  table.insert(table.end(), auxiliary.begin(), auxiliary.end());
  table.insert(table.end(), {AT_PHDR, main.headers, AT_PHENT, sizeof(Elf64_Phdr), AT_PHNUM,
                             program.header_count(), AT_BASE, interpreter ? loader.bias : 0,
                             AT_ENTRY, main.entry, AT_EXECFN, path, AT_NULL, 0});
  image.stack = stack.push_aligned(table);
  return loader.entry;
}

void become_only_thread(Thread& thread) {
  Process& process = *thread.process;
  for (auto at = process.threads.begin(); at != process.threads.end();) {
    Thread& other = *(at++)->second;
    if (&other != &thread) exit_thread(other);
  }
  release_futexes(thread);
  auto node = process.threads.extract(thread.tid);
  kernel.threads.erase(thread.tid);
  thread.tid = node.key() = process.pid;
  kernel.threads.emplace(thread.tid, &thread);
  process.threads.insert(std::move(node));
}

// Set-user-ID bits and file capabilities have no effect, as on a nosuid mount.
void update_credentials(Credentials& credentials, bool no_new_privileges) {
  credentials.uid.saved = credentials.uid.file = credentials.uid.effective;
  credentials.gid.saved = credentials.gid.file = credentials.gid.effective;
  const bool root = credentials.uid.real == 0 || credentials.uid.effective == 0;
  const uint64_t most = no_new_privileges ? credentials.permitted : kAllCapabilities;
  credentials.permitted = root ? (credentials.bounding | credentials.inheritable) & most : 0;
  credentials.effective = credentials.uid.effective == 0 ? credentials.permitted : 0;
  credentials.keep_capabilities = false;
}

void forget_old_program(Thread& thread) {
  Process& process = *thread.process;
  become_only_thread(thread);
  update_credentials(thread.credentials, thread.confinement.no_new_privileges);
  thread.signal_stack = {};
  for (SignalAction& action : process.actions) {
    action = {.handler = action.handler == reinterpret_cast<Address>(SIG_IGN) ? action.handler : 0};
  }
  delete_timers_for_exec(process.pid);
  process.descriptors.close_for_exec(process.pid);
  process.has_executed = true;
  process.exit_signal = SIGCHLD;
  release_parent(process);
}

Result exec(Thread& thread, Invocation call) try {
  if (call.arguments.empty()) call.arguments.emplace_back();
  const size_t pointers = call.arguments.size() + call.environment.size();
  require_room(thread, call, pointers);
  const Ref<Content> content = open_binary(thread, call);
  require_room(thread, call, pointers);
  const ElfFile program(content);
  std::optional<ElfFile> interpreter;
  if (const std::string path = program.interpreter(); !path.empty()) {
    interpreter.emplace(open_or_fail(thread, AT_FDCWD, path, 0));
  }

  std::shared_ptr<AddressSpace> space =
      AddressSpace::create(new_space_id(), kMappingsEnd - draw_shift(kSpanOfMappings));
  ProgramImage image{.path = content->path()};
  Address entry = 0;
  space->carrier().call([&] { entry = load(thread, call, program, interpreter, image); });

  const Credentials& old = thread.credentials;
  const bool has_one_identity = !old.acts_for_another() && old.uid.file == old.uid.effective &&
                                old.gid.file == old.gid.effective;
  forget_old_program(thread);
  release_x87();
  thread.registers = {.general = {.rsp = image.stack, .rip = entry, .flags = 0x202}};
  thread.name = call.path.substr(call.path.rfind('/') + 1, kLongestName);
  thread.process->memory = std::move(space);
  thread.process->image = std::move(image);
  thread.process->fs.program = content;
  thread.process->dumpable = has_one_identity && fs::may_read_program(thread, *content);
  content->has_been_run = true;
  tell_use_meter_of(*thread.process);
  charge_work(kProcessWork);
  return 0;
} catch (const volume::Lost&) {
  fail(EIO);  // A process that has no program yet must end.
}

Words places_of_program(const ServerSpec& spec) {
  const std::string& name = spec.command.front();
  if (name.empty() || name.find('/') != std::string::npos) return {name};
  Words paths;
  for (const std::string& variable : spec.environment) {
    if (variable.starts_with("PATH="))
      boost::split(paths, variable.substr(5), boost::is_any_of(":"));
  }
  for (std::string& path : paths) path = Path(path) / name;
  return paths;
}

// Searches, and fails, as a shell does.
Result exec_job_program(Thread& thread) {
  if (const Result blocked = fs::await_current_host_files(thread)) return blocked;
  Process& process = *thread.process;
  const ServerSpec& spec = job_spec(process.job);
  Result failure = -ENOENT;
  for (const std::string& path : places_of_program(spec)) {
    try {
      return exec(thread,
                  {.path = path, .arguments = spec.command, .environment = spec.environment});
    } catch (const CallEnded& ended) {
      if (is_blocked(ended.result)) return ended.result;
      if (ended.result != -ENOENT) failure = ended.result;
    }
  }
  const bool entered = static_cast<bool>(process.fs.directory);
  remark_on_job(process.job, fmt::format("cannot {} {}: {}", entered ? "run" : "enter",
                                         entered ? spec.command.front() : spec.directory,
                                         std::strerror(static_cast<int>(-failure))));
  exit_process(process, W_EXITCODE(entered && failure == -ENOENT ? kCannotRun : kNotExecutable, 0));
  return failure;
}

}  // namespace

Result exec_first_program(Thread& thread) {
  if (thread.process->job != kServer) return exec_job_program(thread);
  const ServerSpec& server = host.server;
  const std::optional<uint32_t> daemon = thread.process->daemon;
  const std::vector<std::string>& command = daemon ? server.daemons.at(*daemon) : server.command;
  const std::string path = command.empty() ? "" : command.front();
  try {
    return exec(thread, {.path = path, .arguments = command, .environment = server.environment});
  } catch (const CallEnded& ended) {
    if (is_blocked(ended.result)) return ended.result;
    notice("cannot run {}: {}; check the group's `{}`, `directory` and `user`", path,
           std::strerror(static_cast<int>(-ended.result)), daemon ? "daemons" : "command");
    exit_process(*thread.process, W_EXITCODE(kCannotRun, 0));
    return ended.result;
  }
}

Result sys_execveat(Thread& thread, int directory, Address path, Address arguments,
                    Address environment, int flags) {
  if (flags & ~(AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW)) return -EINVAL;
  return exec(thread, {directory, std::string(guest::read_string(path)), flags,
                       read_words(arguments), read_words(environment)});
}

Result sys_execve(Thread& thread, Address path, Address arguments, Address environment) {
  return sys_execveat(thread, AT_FDCWD, path, arguments, environment, 0);
}

}  // namespace understudy::runtime
