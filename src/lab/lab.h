// A whole cluster on one machine, as the command line sees it.
#pragma once

#include "base/time.h"
#include "lab/control.h"
#include "lab/plan.h"

namespace understudy::lab {

// $UNDERSTUDY_LAB, or the user's default. Each folder is a separate lab.
Path chosen_folder();

// Returns once every group is ready. On failure nothing is left behind.
void bring_up(const Path& folder, const Options& options);
// Does nothing if no lab is there.
void bring_down(const Path& folder);

class Lab {
 public:
  explicit Lab(Path folder);

  // The lab's files, groups and machines, as of the last request.
  const Json& layout() const { return layout_; }
  void request(const Json& request);

  // What `understudy status` says from the router, where no cut hides a replica.
  Json status() const;
  std::string status_text() const;

  // Turns "primary" and "backup" into machines of `group`, by default the first.
  std::string resolve(const std::string& target, const std::string& group) const;
  Words machines_that_are(std::initializer_list<std::string_view> states) const;

  void form_groups(Instant deadline);
  // Starts them, and applies the file, which must list them by now.
  void add_spares(Instant deadline);
  // Waits for each group to have a primary, and for each running replica to be ready.
  void await_ready(Instant deadline);

  [[noreturn]] void execute_on(const std::string& machine, const Words& command) const;

 private:
  const Json& machine(const std::string& name) const;
  bool is_a_fleet() const { return layout_.value("fleet", false); }
  void await_services(const Words& nodes, Instant deadline);
  std::string run_status(const Words& options) const;
  std::function<void()> entering_router() const;
  std::string reason_not_ready() const;
  void check_none_stopped(const Words& running);

  Path folder_;
  Json layout_;
};

}  // namespace understudy::lab
