package wire

// A ClockReading is what a phone says of the time in each report.
type ClockReading struct {
	_       struct{} `cbor:",toarray"`
	Wall    int64    // its own clock, uncorrected, in Unix milliseconds
	Verdict ClockVerdict
	Zone    string // its own time zone, while the site has none
}

// A ClockVerdict is the site's word on one phone's clock. Both fields are in milliseconds, and zero if it is right.
type ClockVerdict struct {
	_ struct{} `cbor:",toarray"`
	// Correction is what to add to the phone's clock to get the site's time.
	Correction int64
	// Dispute is how far the server's clock is ahead of the phone's, where no third clock says which is right.
	Dispute int64
}

// SetClock answers a report whose verdict is out of date.
type SetClock struct {
	_       struct{} `cbor:",toarray"`
	Wall    int64    // from that report
	Verdict ClockVerdict
}

func (*SetClock) kind() byte { return 60 }

func init() { register[SetClock]() }
