package operations

// releaseMethod does nothing, and every later release answers it. A server of protocol version 1 calls it to
// learn that this one is not older.
const releaseMethod method[struct{}, struct{}] = "release_2"
