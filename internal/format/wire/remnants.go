package wire

import (
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
)

func (*KeepRemnants) kind() byte { return 130 }
func (*Remnants) kind() byte     { return 131 }

func init() {
	register[KeepRemnants]()
	register[Remnants]()
}

// MaxRemnants is the most that a phone is asked to keep, so that its list stays far below MaxMessage.
const MaxRemnants = 8192

// KeepRemnants asks a phone to keep what is left of one page, until a Plan's DropOthers covers it. Or it has whole runs,
// too many to acknowledge one by one, which become the phone's duty. It answers with a Report.
type KeepRemnants struct {
	_    struct{} `cbor:",toarray"`
	Runs []run.Run
}

// Remnants lists those that a phone has undertaken to keep, and can read. It goes just ahead of a Report, if the list has
// changed. Each connection starts with an empty one.
type Remnants struct {
	_    struct{} `cbor:",toarray"`
	Kept []runstore.Remnant
}
