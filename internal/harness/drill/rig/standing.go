package rig

import (
	"encoding/json"
	"fmt"
	"io"

	"lifeboat/internal/core/server"
)

// StandingReport starts each line that gives a Claim, as JSON.
const StandingReport = "rig-standing:"

// A Claim is a standing that the server worked out for any reader: a phone, the API, its log or the drill.
type Claim struct {
	State           string
	Events, Missing int
	Unheard         []string
}

// A standingLog reports each change of standing. The drill also asks, but a wrong answer could fall between two questions.
// Only the server's loop calls it.
type standingLog struct {
	out  io.Writer
	last Claim
}

func (l *standingLog) note(standing server.Standing, events func() int) {
	now := Claim{State: string(standing.State)}
	if !standing.Unsettled() { // the others vouch for nothing, and their counts change all the time
		now.Events, now.Missing, now.Unheard = events(), standing.Missing, standing.Unheard
	}
	last := l.last
	l.last = now
	if now.State == last.State && now.Events >= last.Events && now.Missing == last.Missing && len(now.Unheard) == len(last.Unheard) {
		return
	}
	line, _ := json.Marshal(now) // it holds only numbers and strings
	fmt.Fprintln(l.out, StandingReport+string(line))
}
