#include "load/editors.h"

namespace understudy::load {
namespace {

constexpr size_t kTeamSize = 16;
constexpr std::string_view kUnsaved = ".tmp";

Content block_content(const File& file, size_t block) {
  return {key_of({file.key, block, file.blocks[block].version}), kBlockSize};
}

Content memo_content(const File& file) {
  return {file.key, kBlockSize + file.key % (8 * kKiB)};
}

}  // namespace

Task Editor::operate() {
  const size_t block = random().below(kBlocksPerDocument);
  const SharedValue& value = file_.blocks[block];
  const size_t draw = random().below(workload().traffic.flat_out ? 70 : 100);
  if (draw < 50 && value.may_read() && value.version != 0) return read_block(block);
  if (draw < 70 && value.may_write()) return write_block(block);
  if (draw >= 96) return look_up(pick(share_.documents));
  if (draw >= 95 && !share_.drafts.empty()) return try_locked_draft(*pick(share_.drafts));
  if (draw >= 85 && !file_.locks[range_].in_motion) return toggle_lock();
  return check_attributes(fid_, file_);
}

Task Editor::verify() {
  co_await check_attributes(fid_, file_);
  const size_t block = index() % kBlocksPerDocument;
  if (file_.blocks[block].may_read() && file_.blocks[block].version != 0) {
    co_await read_block(block);
  }
  if (!file_.locks[range_].in_motion) co_await toggle_lock();
}

Task Editor::read_block(size_t block) {
  ++file_.blocks[block].readers;
  co_await read(fid_, file_, block * kBlockSize, block_content(file_, block));
  --file_.blocks[block].readers;
}

Task Editor::write_block(size_t block) {
  file_.blocks[block].being_written = true;
  ++file_.blocks[block].version;
  co_await write(fid_, file_, block * kBlockSize, block_content(file_, block));
  file_.blocks[block].being_written = false;
}

Task Editor::try_locked_draft(File& draft) {
  const Fid fid = new_fid();
  co_await open_file(fid, draft);
  co_await lock(fid, draft);
  co_await close(fid);
}

Task Editor::toggle_lock() {
  File::Lock& state = file_.locks[range_];
  state.in_motion = true;
  if (state.holder == this) {
    co_await unlock(fid_, file_, range_);
  } else {
    co_await lock(fid_, file_, range_);
  }
  state.in_motion = false;
}

std::vector<Team> Clerk::teams(size_t clerks) {
  std::vector<Team> teams;
  for (size_t i = 0; i < clerks; ++i) {
    if (i % kTeamSize == 0) teams.push_back({fmt::format("team{}", teams.size())});
    teams.back().memos.push_back({{{teams.back().folder, fmt::format("memo{}", i)}}});
  }
  return teams;
}

Clerk::Clerk(Cell& cell, size_t index, Share& share)
    : Editor(cell, index, share),
      memo_(share.teams.at(index / kTeamSize).memos.at(index % kTeamSize)) {
  range_ = index % file_.locks.size();
}

Task Clerk::take_file() {
  co_await open_file(fid_, file_);
  co_await save_memo();
}

Task Clerk::operate() {
  const size_t block = random().below(kBlocksPerDocument);
  const SharedValue& value = file_.blocks[block];
  Team& team = pick(share_.teams);
  Memo& memo = pick(team.memos);
  const size_t draw = random().below(100);
  size_t bound = 0;
  const auto percent = [&](size_t share) {
    const size_t start = std::exchange(bound, bound + share);
    return start <= draw && draw < bound;
  };
  if (percent(12) && value.may_read() && value.version != 0) return read_block(block);
  if (percent(5) && value.may_write()) return write_block(block);
  if (percent(24)) return look_up(pick(share_.documents));
  if (percent(8) && !file_.locks[range_].in_motion) return toggle_lock();
  if (percent(4) && memo.value.may_read()) return read_memo(memo);
  if (percent(2)) return list(team);
  if (percent(1) && memo_.value.may_write()) return save_memo();
  if (percent(1) && !share_.drafts.empty()) return try_locked_draft(*pick(share_.drafts));
  return check_attributes(fid_, file_);
}

Task Clerk::verify() {
  co_await Editor::verify();
  co_await read(memo_fid_, memo_.file, 0, memo_content(memo_.file));
  co_await look_up(memo_.file);
}

Task Clerk::save_memo() {
  memo_.value.being_written = true;
  if (memo_.value.version++ != 0) co_await close(memo_fid_);
  const Path path = memo_.file.path;
  File next{{path.folder, fmt::format("{}{}", path.name, kUnsaved)}, random().next()};
  co_await create(memo_fid_, next);
  co_await write(memo_fid_, next, 0, memo_content(next));
  co_await dialect().rename(memo_fid_, next.path, path.name);
  next.path = path;
  memo_.file = std::move(next);
  memo_.value.being_written = false;
}

Task Clerk::read_memo(Memo& memo) {
  ++memo.value.readers;
  const Fid fid = new_fid();
  co_await open_file(fid, memo.file);
  co_await read(fid, memo.file, 0, memo_content(memo.file));
  co_await close(fid);
  --memo.value.readers;
}

// A memo that is saved meanwhile may be listed under either name, both or neither.
Task Clerk::list(const Team& team) {
  std::vector<SharedValue> before;
  before.reserve(team.memos.size());
  for (const Memo& memo : team.memos) before.push_back(memo.value);
  Listing listing;
  co_await dialect().list(team.folder, listing);
  for (size_t i = 0; i < before.size(); ++i) {
    const auto& [file, value] = team.memos[i];
    const std::string& name = file.path.name;
    if (before[i].being_written || before[i].version != value.version) {
      listing.erase(fmt::format("{}{}", name, kUnsaved));
    } else {
      expect(listing.count(name) == 1, "{} is listed {} times", name, listing.count(name));
      check_inode(file, listing.find(name)->second);
    }
    listing.erase(name);
  }
  for (const auto& [name, inode] : listing) {
    expect(name == "." || name == "..", "{} is listed, but should not exist", name);
  }
}

}  // namespace understudy::load
