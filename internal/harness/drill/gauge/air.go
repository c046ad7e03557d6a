package gauge

import "lifeboat/internal/harness/drill/radio"

// Air says where the airtime went, on all channels together, from a server's start until it had settled.
// A turn is small if it carries under radio.SmallTurn bytes. Slow phones' turns are only in their own two rows.
type Air struct {
	UpSmall   Turns   `json:"up_small"`
	UpLarge   Turns   `json:"up_large"`
	DownSmall Turns   `json:"down_small"`
	DownLarge Turns   `json:"down_large"`
	UpSlow    Turns   `json:"up_slow"`
	DownSlow  Turns   `json:"down_slow"`
	IdleS     float64 `json:"idle_s"`

	played, busy float64 // seconds of real time, and of airtime
}

// Turns adds up the turns of one kind.
type Turns struct {
	Turns    int64   `json:"turns"`
	Bytes    int64   `json:"bytes"`
	AirtimeS float64 `json:"airtime_s"`
}

func airBetween(from, to Reading) Air {
	air := to.Air.Since(from.Air)
	of := func(class radio.Class) Turns {
		tally := air.ByClass[class]
		return Turns{Turns: tally.Turns, Bytes: tally.Bytes, AirtimeS: round(tally.Airtime.Seconds())}
	}
	return Air{
		UpSmall: of(radio.UpSmall), UpLarge: of(radio.UpLarge), DownSmall: of(radio.DownSmall), DownLarge: of(radio.DownLarge),
		UpSlow: of(radio.UpSlow), DownSlow: of(radio.DownSlow), played: to.T - from.T, busy: air.Airtime.Seconds(),
	}
}

// SetChannels works out the idle time, of so many channels together.
func (a *Air) SetChannels(count int) { a.IdleS = round(max(0, a.played*float64(count)-a.busy)) }
