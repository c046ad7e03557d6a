package wire

// Troubles is the ways in which a site has lost its protection against the death of its server, a bit for each.
// Pings carry it, so that always-on devices can show it.
type Troubles uint8

// The troubles. The app has words for them, in this order.
const (
	DiskNearlyFull Troubles = 1 << iota
	StickOut                // the USB copy is not being kept
	SpareGone               // a spare or standby has taken over, or the spare has gone
	NoStandby               // none has been tried lately, and no spare is running
)
