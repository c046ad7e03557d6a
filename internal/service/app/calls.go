package app

import (
	"encoding/json"
	"fmt"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/format/wording"
)

// Call runs one of the screens' requests, with JSON in and out. web/app/types.d.ts describes them from the other side.
func (a *App) Call(method string, argument []byte) ([]byte, error) {
	switch method {
	case "join":
		return call(argument, func(link string) (any, error) { return nil, a.Join(link) })
	case "work":
		return call(argument, a.Work)
	case "write":
		return call(argument, a.Write)
	case "openNote":
		return call(argument, a.openNote)
	case "readReferral":
		return call(argument, checked(a, (*check).readReferral))
	case "admit":
		return call(argument, a.admit)
	case "checkStatement":
		return call(argument, a.checkStatement)
	case "slipAddress":
		return call(argument, slipAddress)
	case "scan":
		return call(argument, scan)
	case "warnings":
		return call(argument, checked(a, (*check).draft))
	case "checkWristband":
		return call(argument, checked(a, (*check).wristband))
	case "checkUnit":
		return call(argument, checked(a, (*check).label))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if method != "status" && a.host == nil {
		return nil, errNotJoined
	}
	if err := a.checkRole(method); err != nil {
		return nil, err
	}
	a.logReading(method, argument)
	return a.query(method, argument)
}

// query answers the requests that wait for no sync and no server.
func (a *App) query(method string, argument []byte) ([]byte, error) {
	switch method {
	case "status":
		return json.Marshal(a.status())
	case "board":
		return json.Marshal(a.rows())
	case "units":
		return json.Marshal(a.units())
	case "inbox":
		return json.Marshal(a.inbox())
	case "handover":
		return json.Marshal(a.handover())
	case "checkpoints":
		return json.Marshal(a.checkpoints())
	case "wording":
		return json.Marshal(wording.Settings(a.setting).Languages())
	case "servers":
		return json.Marshal(a.servers())
	case "rescue":
		file, err := a.rescue()
		if err != nil {
			return nil, err
		}
		return json.Marshal(file)
	case "handoverFile":
		return call(argument, a.handoverFile)
	case "due":
		return call(argument, sure(a.due))
	case "carers":
		return json.Marshal(a.carers())
	case "findCarer":
		return call(argument, sure(a.findCarer))
	case "signIn":
		return call(argument, sure(a.signIn))
	case "useWithoutPin":
		return call(argument, sure(a.useWithoutPIN))
	case "find":
		return call(argument, sure(a.find))
	case "chart":
		return call(argument, sure(a.chart))
	case "boardTop":
		return call(argument, sure(a.boardTop))
	case "overview":
		return call(argument, sure(a.overview))
	case "flowsheet":
		return call(argument, sure(a.flowsheet))
	case "bearsOnFlag":
		return call(argument, sure(a.bearsOnFlag))
	case "refer":
		return call(argument, a.refer)
	case "paper":
		return call(argument, sure(a.paper))
	case "picture":
		return call(argument, sure(a.picture))
	case "unit":
		return call(argument, sure(a.unitChart))
	case "shown":
		return call(argument, sure(a.noteShown))
	case "dismiss":
		return call(argument, sure(a.dismiss))
	case "checkWard":
		return call(argument, sure(a.checkWard))
	case "reportItems":
		return call(argument, a.reportItems)
	case "drugNames":
		return call(argument, a.drugNames)
	case "drugCoverage":
		return call(argument, a.drugCoverage)
	case "readNumber":
		return call(argument, words.ParseNumber)
	case "readTime":
		return call(argument, a.readTime)
	case "isKitCode":
		return call(argument, sure(isKitCode))
	case "agreeToKit":
		return call(argument, a.agreeToKit)
	case "lookAt":
		return call(argument, a.lookAt)
	case "unknown":
		return call(argument, unknown)
	}
	return nil, fmt.Errorf("the app has no call named %q", method)
}

func call[In, Out any](argument []byte, f func(In) (Out, error)) ([]byte, error) {
	var in In
	if err := json.Unmarshal(argument, &in); err != nil {
		return nil, err
	}
	out, err := f(in)
	if err != nil {
		return nil, err
	}
	return json.Marshal(out)
}

// sure adapts a function that cannot fail.
func sure[In, Out any](f func(In) Out) func(In) (Out, error) {
	return func(in In) (Out, error) { return f(in), nil }
}
