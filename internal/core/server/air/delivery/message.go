// Package delivery gets a server's messages down to its clients: receipts, indexes, copies, charts and syncs.
//
// Other parts decide what a client is sent, and in which lane. This one decides when each message is built, whether on
// the server's thread or in a job, and whether it goes at once or is handed to package transfer to be paced.
//
// Its invariants:
//  1. Each lane of a session keeps its order.
//  2. Nothing overtakes the Prompt lane. Indexes go in that lane, so a message in any other can count on the indexes
//     that were queued before it.
//  3. A message that cannot be built ends its connection, since what follows may depend on it. The phone dials again,
//     and says what it has.
//  4. Outside the Prompt lane, messages are built only a little ahead of the channel, since each may hold a page in memory.
//  5. A message that was built in one term is not sent in another.
//  6. No record goes to a phone that may not read, unless it is encrypted (encrypted.go).
package delivery

import (
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
)

// A Message is one that may take work to make.
type Message struct {
	Build func() (wire.Message, error) // safe on any goroutine
	Quick bool                         // it is cheap enough to build on the server's thread
	Large bool                         // it may take many megabytes, and can wait for room
	Heavy bool                         // one of its sources is
	Idle  bool                         // it gives way to all that is new
}

// Ready is a message that has been made already.
func Ready(m wire.Message) Message {
	return Message{Build: func() (wire.Message, error) { return m, nil }, Quick: true}
}

// Runs is a message like the given one, with the runs of some sources.
func Runs(like wire.Runs, from ...Source) Message {
	quick := !slices.ContainsFunc(from, func(src Source) bool { return !src.Quick })
	heavy := slices.ContainsFunc(from, func(src Source) bool { return src.Heavy })
	return Message{Quick: quick, Heavy: heavy, Build: func() (wire.Message, error) {
		m := like
		runs, err := runsOf(from)
		m.Runs = append(m.Runs, runs...)
		return &m, err
	}}
}

// Remnants is a message that asks a phone to keep some stored runs of pages that are full of holes.
func Remnants(from ...Source) Message {
	return Message{Build: func() (wire.Message, error) {
		runs, err := runsOf(from)
		return &wire.KeepRemnants{Runs: runs}, err
	}}
}

// Convert is a message that asks a holder to keep the runs of some outlines. The indexes of some sources go ahead of those.
func Convert(earlier []Source, outlines []func() (run.Outline, error)) Message {
	return Message{Build: func() (wire.Message, error) {
		runs, err := runsOf(earlier)
		m := &wire.Convert{Earlier: runs}
		for _, source := range outlines {
			outline, err := source()
			if err != nil {
				return nil, err
			}
			m.Outlines = append(m.Outlines, outline)
		}
		return m, err
	}}
}

func runsOf(from []Source) (all []run.Run, err error) {
	for _, src := range from {
		runs, err := src.Runs()
		if err != nil {
			return nil, err
		}
		all = append(all, runs...)
	}
	return all, nil
}

func (m Message) encode() ([]byte, error) {
	built, err := m.Build()
	if err != nil {
		return nil, err
	}
	return wire.Encode(built), nil
}
