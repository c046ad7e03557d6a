package client

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"sync"

	"lifeboat/check/record"
)

// A Phone is one run of `lifeboat phone run`.
type Phone struct {
	who, name string
	log       *record.Log
	cmd       *exec.Cmd
	ended     chan struct{}

	sending sync.Mutex // keeps the input and the record in one order
	input   io.Writer

	mu   sync.Mutex
	refs []string // by line of input
	told map[string]record.Told
}

// StartPhone starts cmd, and records its answers as those to the client who, enrolled as name.
func StartPhone(cmd *exec.Cmd, log *record.Log, who, name string) (*Phone, error) {
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Phone{who: who, name: name, log: log, cmd: cmd, input: input, ended: make(chan struct{}), told: map[string]record.Told{}}
	go p.listen(output)
	return p, nil
}

// Send gives the phone a write. One that a dead phone never read is simply never answered.
func (p *Phone) Send(w Write) {
	p.sending.Lock()
	defer p.sending.Unlock()
	p.mu.Lock()
	p.refs = append(p.refs, w.Ref)
	p.mu.Unlock()
	p.log.Add(record.Record{Who: p.who, Sent: w.sent(p.name)})
	fmt.Fprintln(p.input, w.line())
}

// Told is the last that this run has said of a write.
func (p *Phone) Told(w Write) record.Told {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.told[w.Ref]
}

// Ended is closed once the process has gone and all its answers are recorded.
func (p *Phone) Ended() <-chan struct{} { return p.ended }

func (p *Phone) listen(output io.Reader) {
	defer close(p.ended)
	lines := bufio.NewReader(output)
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			break // a kill can cut the last line short
		}
		if err := p.hear(line); err != nil {
			p.log.Add(record.Record{Who: p.who, Probe: &record.Probe{Promise: 5, Claim: "a phone's answers can be read", Failure: err.Error()}})
		}
	}
	_ = p.cmd.Wait() // most runs end by a kill
}

func (p *Phone) hear(line []byte) error {
	var answer struct {
		record.Told
		Line int `json:"line"`
	}
	if err := json.Unmarshal(line, &answer); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if answer.Line < 1 || answer.Line > len(p.refs) {
		return fmt.Errorf("an answer to a line that was not sent: %s", line)
	}
	answer.Ref = p.refs[answer.Line-1]
	p.log.Add(record.Record{Who: p.who, Told: &answer.Told})
	p.told[answer.Ref] = answer.Told
	return nil
}
