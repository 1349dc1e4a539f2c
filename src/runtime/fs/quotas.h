// Carries out `understudy quota`, and counts what the server's folders already hold.
#pragma once

#include <span>
#include <string>

#include "base/codec.h"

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

void start_quotas();
void save_quotas(Writer& writer);
void load_quotas(Reader& reader);

}  // namespace understudy::runtime::fs
