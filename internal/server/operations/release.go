package operations

// releaseMethod is what a server of protocol version 1 calls to learn that this one is not older.
const releaseMethod method[struct{}, struct{}] = "release_2"
