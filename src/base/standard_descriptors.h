// The system assigns a closed standard descriptor to the next file or socket, which then receives
// the output that is meant for that stream.
#pragma once

namespace deed {

// For the start of a program. Occupies each closed standard descriptor with one on which a transfer
// fails as it does on a closed one.
void OccupyStandardDescriptors();

// Returns `descriptor`, or replaces it if it is a standard one. The replacement is closed on exec.
// Returns -1 and sets errno after a failure, and keeps errno if `descriptor` is -1.
int MoveAboveStandardDescriptors(int descriptor);

// Returns false if descriptor 2 is closed, or is closed on exec. An inherited or redirected
// standard error never has that flag, and the files and sockets of a node always have it.
bool IsStandardErrorOpen();

}  // namespace deed
