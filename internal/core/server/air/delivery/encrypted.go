package delivery

import (
	"fmt"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
)

// encrypted is the message as a phone that may not read is sent it. Only the kinds that are listed here can reach such a
// phone, so a kind that is added later cannot leak by oversight. Any other was queued before the phone's role changed,
// and ends the connection.
func (m Message) encrypted(key *run.Key) Message {
	build := m.Build
	m.Build = func() (wire.Message, error) {
		built, err := build()
		if err != nil {
			return nil, err
		}
		switch built := built.(type) {
		case *wire.Shares, *wire.Seals, *wire.AskSample, *wire.Plan, *wire.Synced, *wire.Directory, *wire.Safe, *wire.Placed, *wire.Anchored:
			return built, nil
		case *wire.Runs:
			if key != nil {
				return encryptRuns(*built, *key), nil
			}
		}
		return nil, fmt.Errorf("a phone that may not read cannot be sent a %T", built)
	}
	return m
}

// encryptRuns leaves the outlines as they are. Those are receipts for the phone's own writes.
func encryptRuns(m wire.Runs, key run.Key) *wire.Runs {
	plain := m.Runs
	m.Runs = make([]run.Run, len(plain))
	for i, r := range plain {
		m.Runs[i] = key.Encrypt(r)
	}
	return &m
}
