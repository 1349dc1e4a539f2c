// Jobs: the commands of `understudy exec`. Their processes share the server's files, sockets and
// limits, but not its life. channel/job_protocol.h describes what their callers see.
#pragma once

#include "base/codec.h"
#include "runtime/channel/entry.h"
#include "runtime/channel/job_protocol.h"

namespace understudy::runtime {

void tell_job(const ToJob& message);
// As each entry ends. It moves the jobs' bytes, and so may wake threads.
std::vector<FromJob> tend_jobs();
// Their monotonic time runs on while the server's stands.
void let_jobs_count(Duration time);

// What the job's first process is to run.
const ServerSpec& job_spec(JobId id);
void remark_on_job(JobId id, std::string remark);
void job_process_ended(JobId id, int32_t pid, int32_t status);

// Before a Start takes effect. Kills the jobs if it changes what they depend on, and returns
// whether any still runs.
bool carry_jobs_over(const Start& start);
// Their callers hear why. With `until_start`, no other job may start before the server does.
void kill_jobs(const std::string& why, bool until_start = false);
void drop_jobs();

void save_jobs(Writer& writer);
void load_jobs(Reader& reader);

}  // namespace understudy::runtime
