package bound

import "golang.org/x/sync/semaphore"

// Bulk is the room, in bytes, of the reads that take much memory: exports, long lists of gaps, and whole charts that are
// very long. Memory belongs to the process, so there is one such lane, which the API and the commands share.
// With six weeks of history and full lists, it is what a server of 1 GiB has left.
var Bulk = &Lane{what: "exports and large reads", size: bulkBytes, room: semaphore.NewWeighted(bulkBytes), frugal: true}

const bulkBytes = 384 << 20
