#include "cli/upgrade/old_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <set>

#include "base/codec.h"
#include "base/hash.h"
#include "cli/first_log.h"
#include "cli/upgrade/old_scratch.h"
#include "replica/group/messages.h"
#include "replica/process/state_folder.h"
#include "replica/process/state_version.h"
#include "runtime/channel/entry.h"
#include "runtime/driver/program.h"
#include "volume/files_only.h"
#include "volume/manifest.h"
#include "volume/program.h"

namespace understudy::cli {
namespace {

namespace fs = std::filesystem;
using replica::WrittenBy;

constexpr GroupId kAncestry = 0xffff'ffff'0000'0000;

// It differs from what another release's upgrade makes of the same group.
GroupId ancestry_of(GroupId old_group, uint32_t runtime_version = runtime::kOldestRuntimeVersion) {
  return hash_of(encode(old_group), runtime_version) & kAncestry;
}

}  // namespace

bool descends_from(GroupId proposal, GroupId old_group) {
  return (proposal & kAncestry) == ancestry_of(old_group);
}

OldFolder::OldFolder(Path state) : state_(std::move(state)) {
  runtime::installed_program().try_out();
  lock();
  create_durable_folder(work_folder(state_));
  upgrade_lock_ = open_file(work_folder(state_), O_RDONLY | O_DIRECTORY);
  if (flock(upgrade_lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("{} is being upgraded already", state_.string());
  }
  if (!exists(record_file(state_))) return;
  record_ = decode<Record>(read_file(record_file(state_)));
  const WrittenBy writer = replica::who_wrote(state_);
  if (!descends_from(record_.proposal, record_.old_group)) {
    // An earlier release's upgrade left it.
    if (record_.new_group != 0 &&
        (writer == WrittenBy::kRelease02 || replica::is_between_03_and_04(state_))) {
      const bool was_to_03 = (record_.proposal & kAncestry) == ancestry_of(record_.old_group, 3);
      throw Error(
          "the upgrade of {} to release {} was cut short: finish it on all three machines with "
          "that release's `understudy upgrade --old-programs DIR`, and then run this one",
          state_.string(), was_to_03 ? "0.3" : "0.4");
    }
    record_ = {};
    return;
  }
  if (record_.new_group != 0 && writer == WrittenBy::kThisRelease) return;
  const std::optional<volume::Manifest> manifest = volume::load_manifest(state_ / "volume");
  if (manifest && is_first_note(manifest->checkpoint.note)) {
    finish_switch();
  } else if (record_.fingerprint != fingerprint()) {
    record_ = {};
  } else if (replica::is_old_release_shut_out(state_)) {
    switch_to(record_.new_group);
  } else {
    record_.new_group = 0;
  }
}

bool OldFolder::is_finished(const Path& state) {
  return replica::who_wrote(state) == WrittenBy::kThisRelease &&
         (!exists(record_file(state)) || !replica::StateFolder::try_lock(state));
}

void OldFolder::lock() {
  replica_lock_ = replica::StateFolder::try_lock(state_);
  if (replica_lock_) return;
  throw Error("a replica or another upgrade is running in {}: stop it first", state_.string());
}

std::optional<GroupId> OldFolder::proposal() const {
  if (record_.proposal == 0 || record_.new_group != 0) return std::nullopt;
  return record_.proposal;
}

std::optional<GroupId> OldFolder::new_group() const {
  return record_.new_group != 0 ? std::optional(record_.new_group) : std::nullopt;
}

void OldFolder::hand_to_old_replica() {
  record_ = {};
  fs::remove(record_file(state_));
  sync_directory(work_folder(state_));
  replica_lock_.reset();
}

void OldFolder::prepare(GroupId old_group) {
  lock();
  const uint64_t files =
      hash_of(encode(runtime::installed_program().id()),
              volume::files_identity(state_ / "volume", read_old_mirrors(state_)));
  record_ = {old_group, ancestry_of(old_group) | (files & ~kAncestry) | 1, fingerprint()};
  replace_file(record_file(state_), encode(record_));
}

// Of the bytes, since a power loss may undo a change of the times.
uint64_t OldFolder::fingerprint() const {
  std::error_code missing;
  std::set<Path> files(fs::recursive_directory_iterator(state_ / "log", missing), {});
  files.insert(state_ / "volume/manifest");
  uint64_t hash = 0;
  for (const Path& file : files) {
    if (is_regular_file(file)) hash = hash_of(read_file(file), hash);
  }
  return hash;
}

// A checkpoint of no group is not run, but its blocks spare the transfer that replaces it.
Bytes OldFolder::first_note(const runtime::ProgramId& program) const {
  replica::CheckpointNote note = replica::founding_note(record_.new_group, program);
  if (record_.new_group != record_.proposal) note.group = 0;
  return encode(note);
}

// Another build may have been installed since it was written.
bool OldFolder::is_first_note(const Bytes& note) const {
  return note == first_note(replica::decode_note<replica::CheckpointNote>(note).program);
}

// The point of no return is what the old release refuses: the stamp, or for 0.2 the manifest.
void OldFolder::switch_to(GroupId group) {
  record_.new_group = group;
  replace_file(record_file(state_), encode(record_));
  replica::shut_out_old_release(state_);
  volume::keep_files_only(state_ / "volume", read_old_mirrors(state_),
                          replica::founding_note(group).base.position.index, first_note({}));
  finish_switch();
}

void OldFolder::finish_switch() {
  const runtime::Program& program = runtime::installed_program();
  volume::commit_program(state_ / "volume", program.content(), first_note(program.id()));
  for (const char* name : {"log", "claims.0", "claims.1"}) fs::remove_all(state_ / name);
  start_log(state_ / "log", record_.new_group);
  replica::stamp_state(state_);
}

}  // namespace understudy::cli
