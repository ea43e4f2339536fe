#pragma once

#include "repair/term_directory.h"

namespace deed {

// If the marker of a namespace is damaged as well as its binding, no log need show that the marker
// had its state (S36). This completes `diagnosis` from the remaining evidence, so that the salvage
// lists that state as lost, instead of taking the namespace for empty.
Task<Status> AddUnloadedEvidence(FsckContext& context, NamespaceDiagnosis& diagnosis);

}  // namespace deed
