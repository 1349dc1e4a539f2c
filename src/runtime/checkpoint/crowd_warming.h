// Takes a restored crowd's first page faults on all cores, instead of one by one in its turns.
//
// A restored process has none of its files' pages in its page tables. The first few to run show
// which pages the others will want. The server cannot tell.
#pragma once

namespace understudy::runtime {

// Between any two entries. It acts once at most, and holds the server up meanwhile, so only for a
// replica that has a backlog of the log anyway.
void warm_crowd_if_due(bool is_behind);

}  // namespace understudy::runtime
