// Package clinic folds history into clinical state: who a patient is, how urgent, where, on what drugs, and who
// holds each blood unit. It knows nothing of sync, reads no clock, and accepts any body.
package clinic

import (
	"lifeboat/internal/clinic/record"
)

// A Site is what the fold needs from whoever holds the history. Only Read is required.
type Site record.Site
