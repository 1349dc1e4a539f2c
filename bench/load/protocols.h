// The protocols that the generator speaks.
#pragma once

#include "load/cell.h"

namespace understudy::load {

using CellMaker = std::unique_ptr<Cell> (*)(Shift&, const Workload&, const CellPlan&);

std::unique_ptr<Cell> make_ninep_cell(Shift& shift, const Workload& workload, const CellPlan& plan);
std::unique_ptr<Cell> make_smb_cell(Shift& shift, const Workload& workload, const CellPlan& plan);
std::unique_ptr<Cell> make_nfs_cell(Shift& shift, const Workload& workload, const CellPlan& plan);
std::unique_ptr<Cell> make_redis_cell(Shift& shift, const Workload& workload, const CellPlan& plan);

}  // namespace understudy::load
