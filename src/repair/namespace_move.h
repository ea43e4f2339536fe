// The changes of bindings by a repair (S73). Each function fails with kPreconditionFailed if a
// node or another repair has changed a binding since its diagnosis.
#pragma once

#include <vector>

#include "repair/repair_context.h"
#include "repair/term_directory.h"

namespace deed {

struct NamespaceMove {
  NamespaceDiagnosis diagnosis;
  Salvage salvage;  // The final state of the last term, after a release or a seal (S10).
};

Task<Status> CheckBindingUnchanged(RepairContext& context, const NamespaceDiagnosis& diagnosis);

// Replaces a lost binding by its last term, of which a named checkpoint of `leader` has a snapshot.
Task<Status> RestoreBinding(RepairContext& context, const NamespaceDiagnosis& diagnosis,
                            pb::Member leader);

RepairAction DescribeMove(const NamespaceDiagnosis& diagnosis);

// Binds the next term of each namespace to a new log, stores the salvaged states in its checkpoint,
// and lets the bindings drop the earlier terms. An interruption leaves empty terms. Adds the losses
// of each namespace that it binds to `discarded_losses`.
Task<Status> MoveNamespaces(RepairContext& context, std::vector<NamespaceMove> moves,
                            std::vector<RepairLoss>& discarded_losses);

}  // namespace deed
