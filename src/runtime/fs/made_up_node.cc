#include "runtime/fs/made_up_node.h"

#include <dirent.h>

#include <charconv>

#include "runtime/fs/mounts.h"
#include "runtime/fs/special_files.h"
#include "runtime/host/host.h"
#include "runtime/kernel/kernel.h"

namespace understudy::runtime::fs {
namespace {

constexpr std::string_view kProcessPattern = "/proc/#";

// The numbers that "#" stands for in a directory. Nothing else has numbered children.
bool has_number(std::string_view pattern, Pid pid, int32_t number) {
  if (pattern == "/proc") return find_process(number) != nullptr;
  const Process* process = find_process(pid);
  if (!process) return false;
  if (pattern.ends_with("/fd")) return process->descriptors.find(number) != nullptr;
  return process->threads.contains(number);
}

std::vector<int32_t> numbers_in(std::string_view pattern, Pid pid) {
  std::vector<int32_t> numbers;
  const Process* process = find_process(pid);
  if (pattern == "/proc") {
    for (const auto& [number, other] : kernel.processes) numbers.push_back(number);
  } else if (process && pattern.ends_with("/fd")) {
    for (int descriptor = 0; descriptor < process->descriptors.end(); ++descriptor) {
      if (process->descriptors.find(descriptor)) numbers.push_back(descriptor);
    }
  } else if (process) {
    for (const auto& [tid, thread] : process->threads) numbers.push_back(tid);
  }
  return numbers;
}

// Linux's test for reading another process's state: ptrace's.
bool may_inspect(const Thread& reader, const Process& process) {
  if (reader.process == &process || reader.credentials.can(CAP_SYS_PTRACE)) return true;
  if (process.threads.empty() || !process.dumpable) return false;
  const Credentials& mine = reader.credentials;
  const Credentials& theirs = process.credentials();
  const auto all_are = [](const Credentials::Ids& ids, uint32_t id) {
    return ids.real == id && ids.effective == id && ids.saved == id;
  };
  return all_are(theirs.uid, mine.uid.file) && all_are(theirs.gid, mine.gid.file) &&
         (theirs.permitted & ~mine.effective) == 0;
}

bool passes_for_owner(const Thread& reader, const Process& process) {
  const Credentials& mine = reader.credentials;
  const bool is_roots = process.threads.empty() || !process.dumpable;
  return reader.process == &process || mine.can(CAP_DAC_OVERRIDE) ||
         mine.can(CAP_DAC_READ_SEARCH) ||
         mine.uid.file == (is_roots ? 0 : process.user().effective);
}

}  // namespace

std::optional<int32_t> parse_number(std::string_view name) {
  int32_t number = -1;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number >= 0 && name == std::to_string(number) ? std::optional(number) : std::nullopt;
}

MadeUpNode::MadeUpNode(const MadeUpFile& row, std::string path, Subject subject)
    : Saved(row.mode),
      row_(&row),
      pattern_(row.pattern),
      path_(std::move(path)),
      subject_(subject) {}

Ref<Node> MadeUpNode::at(std::string_view path) {
  return make<MadeUpNode>(*find_made_up(path), std::string(path), Subject{});
}

Attributes MadeUpNode::attributes() const {
  Attributes attributes{.mode = row_->mode,
                        .links = is_directory() ? 2U : 1U,
                        .device = static_cast<uint64_t>(row_->device)};
  if (row_->device == DeviceKind::kConsole) attributes.uid = host.server.uid;
  if (const Process* process = find_process(subject_.pid); process && !process->threads.empty()) {
    const Credentials& owner = process->credentials();
    attributes.uid = owner.uid.effective;
    attributes.gid = owner.gid.effective;
    // Programs count their threads by this.
    if (pattern_.ends_with("/task")) attributes.links += process->threads.size();
  }
  return attributes;
}

Process& MadeUpNode::process_for(const Thread& thread) const {
  if (subject_.pid == 0) return *thread.process;
  Process* process = find_process(subject_.pid);
  if (!process) fail(is_regular() ? ESRCH : ENOENT);
  if (row_->is_private && !may_inspect(thread, *process)) fail(EACCES);
  if (row_->is_for_owner && !passes_for_owner(thread, *process)) fail(EACCES);
  return *process;
}

Ref<Node> MadeUpNode::child(Thread& thread, std::string_view name, const Ahead&) {
  process_for(thread);
  const std::optional<int32_t> number = parse_number(name);
  const MadeUpFile* row =
      name == "#" ? nullptr : find_made_up(join_path(pattern_, number ? "#" : name));
  if (!row || (number && !has_number(pattern_, subject_.pid, *number))) return nullptr;
  Subject subject = subject_;
  if (number) (row->pattern == kProcessPattern ? subject.pid : subject.number) = *number;
  return make<MadeUpNode>(*row, join_path(path_, name), subject);
}

Ref<Node> MadeUpNode::parent(Thread& thread) {
  const MadeUpFile* row = find_made_up(directory_of(pattern_));
  if (!row) return mounts().root(thread);
  const bool is_of_process = row->pattern.starts_with(kProcessPattern);
  return make<MadeUpNode>(*row, std::string(directory_of(path_)),
                          is_of_process ? subject_ : Subject{});
}

std::vector<DirectoryEntry> MadeUpNode::entries(Thread& thread) {
  process_for(thread);
  std::vector<DirectoryEntry> entries;
  for (const MadeUpFile& row : made_up_files()) {
    if (directory_of(row.pattern) != pattern_) continue;
    const auto add = [&](const std::string& name) {
      entries.push_back(
          {name, inode_for_path(join_path(path_, name)), static_cast<uint8_t>(IFTODT(row.mode))});
    };
    if (row.pattern.ends_with('#')) {
      for (const int32_t number : numbers_in(pattern_, subject_.pid)) add(std::to_string(number));
    } else {
      add(std::string(last_name_of(row.pattern)));
    }
  }
  return entries;
}

std::string MadeUpNode::text(Thread& thread) const {
  if (!row_->text) return std::string(row_->fixed_text);
  return row_->text({thread, process_for(thread), subject_.number});
}

Ref<Node> MadeUpNode::direct_target(Thread& thread) {
  return row_->target ? row_->target({thread, process_for(thread), subject_.number}) : nullptr;
}

Ref<File> MadeUpNode::open(Thread& thread, int flags) {
  process_for(thread);
  if (is_regular()) return make<TextFile>(Ref<Node>(this), flags);
  if (is_directory()) return Node::open(thread, flags);
  if (row_->device == DeviceKind{}) fail(ENXIO);
  return make<DeviceFile>(Ref<Node>(this), flags, row_->device);
}

}  // namespace understudy::runtime::fs
