// Carries out `understudy quota`, and counts what the server's folders already hold.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "base/codec.h"
#include "base/time.h"
#include "runtime/channel/server_report.h"
#include "volume/inode.h"

namespace understudy::runtime::fs {

// Limits are counts of blocks and of files, each of which may be "same".
//   user UID BLOCKS FILES, each-user - BLOCKS FILES, folder PATH BLOCKS FILES
//   forget-user UID
//   users FROM, folders FROM: a page of rows, which is empty after the last. Each is "ID BLOCKS
//     FILES MOST-BLOCKS MOST-FILES PATH", and ends in a zero byte.
//   summary: one row, with the directories left to count as its id, and each user's limits.
std::string run_quota_command(std::span<const std::string> words);

// Does a share of that counting, of what is in memory. Call it in each entry.
void count_for_quotas();

// It is up to 15 s old. The next needs an entry at that monotonic time.
QuotaCensus quota_census();
std::optional<Duration> next_quota_census();

void start_quotas();
// Calls `set_list`, which adds about so many blocks to the inode's attributes whatever the quotas
// say, unless access lists have taken one of those far enough past its limit.
bool try_past_quotas(volume::Inode inode, uint64_t blocks, const std::function<void()>& set_list);

void save_quotas(Writer& writer);
void load_quotas(Reader& reader);

}  // namespace understudy::runtime::fs
