package app

import (
	"encoding/json"
	"fmt"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/format/access"
	"lifeboat/internal/model/contain"
)

// A call is one row of the table of the screens' requests. What has no row is refused.
type call struct {
	needs  need
	logs   logRule
	answer answerer
}

// An answerer takes JSON and gives JSON. A picture's file may follow either: see beforeFile.
type answerer func(a *App, argument []byte) ([]byte, error)

// A need is what a phone must be to make a call.
type need int

const (
	mayRead   need = iota // a carer's or a reader's
	anyRole               // it shows nobody else's records; the engine itself refuses a write that the role forbids
	anyDevice             // even before it has joined a site
)

var calls = map[string]call{
	"join":           {anyDevice, logsNothing, waiting(func(a *App, link string) (any, error) { return nil, a.Join(link) })},
	"status":         {anyDevice, logsNothing, (*App).answerStatus},
	"work":           {anyDevice, logsNothing, waiting((*App).Work)},
	"checkStatement": {anyDevice, logsNothing, waiting((*App).checkStatement)},
	"slipAddress":    {anyDevice, logsNothing, pure(slipAddress)},
	"kinds":          {anyDevice, logsNothing, pure(func(struct{}) (any, error) { return kinds.All, nil })},
	"scan":           {anyDevice, logsNothing, pure(scan)},

	"write":        {anyRole, logsNothing, waiting((*App).Write)},
	"writePicture": {mayRead, logsNothing, takingFile((*App).writePicture)},
	"servers":      {anyRole, logsNothing, plain((*App).servers)},
	"lookAt":       {anyRole, logsNothing, atOnce((*App).lookAt)},
	"checkpoints":  {anyRole, logsNothing, plain((*App).checkpoints)},
	"wording":      {anyRole, logsNothing, plain(func(a *App) any { return a.wording().Languages() })},
	"isKitCode":    {anyRole, logsNothing, sure(func(_ *App, code string) bool { return isKitCode(code) })},
	"agreeToKit":   {anyRole, logsNothing, atOnce((*App).agreeToKit)},
	"dismiss":      {anyRole, logsNothing, sure((*App).dismiss)},
	"inbox":        {anyRole, logsList("inbox"), plain((*App).inbox)},
	"rescue":       {anyRole, logsFile("rescue file"), atOnce((*App).rescue)},
	"handoverFile": {anyRole, logsFile("handover file"), atOnce((*App).handoverFile)},

	"board":          {mayRead, logsList("board"), plain((*App).rows)},
	"boardTop":       {mayRead, logsList("board"), sure((*App).boardTop)},
	"units":          {mayRead, logsList("units"), plain((*App).units)},
	"handover":       {mayRead, logsList("handover"), plain((*App).handover)},
	"due":            {mayRead, logsList("due"), sure((*App).due)},
	"worklist":       {mayRead, logsList("worklist"), sure((*App).worklist)},
	"find":           {mayRead, logsList("find"), sure((*App).find)},
	"overview":       {mayRead, logsList("overview"), sure((*App).overview)},
	"warnings":       {mayRead, logsList("checks"), asCheck((*check).warnings)},
	"check":          {mayRead, logsList("checks"), asCheck((*check).draft)},
	"notes":          {mayRead, logsChart(access.OpenedChart, patient, "write.key"), atOnce((*App).notes)},
	"checkWristband": {mayRead, logsList("checks"), asCheck((*check).wristband)},
	"lookUpUnit":     {mayRead, logsList("checks"), asCheck((*check).lookUpUnit)},
	"readReferral":   {mayRead, logsList("checks"), asCheck((*check).readReferral)},
	"admit":          {mayRead, logsList("checks"), waiting((*App).admit)},
	"chart":          {mayRead, logsChart(access.OpenedChart, patient, "key"), sure((*App).chart)},
	"flowsheet":      {mayRead, logsChart(access.OpenedChart, patient, "key"), sure((*App).flowsheet)},
	"answers":        {mayRead, logsChart(access.OpenedChart, patient, "key"), sure((*App).answersOf)},
	"unit":           {mayRead, logsChart(access.OpenedChart, unit, "key"), sure((*App).unitChart)},
	"paper":          {mayRead, logsChart(access.PrintedChart, patient, "@this"), sure((*App).paper)},
	"picture":        {mayRead, logsList("photos"), givingFile((*App).picture)}, // only a chart, which is logged, gives a picture's key
	"nextDose":       {mayRead, logsChart(access.OpenedChart, patient, "key"), atOnce((*App).nextDose)},
	"refer":          {mayRead, logsReferral, atOnce((*App).refer)},
	"openNote":       {mayRead, engineLogs, waiting((*App).openNote)},
	"signIn":         {mayRead, engineLogs, sure((*App).signIn)},
	"useWithoutPin":  {mayRead, logsNothing, sure((*App).useWithoutPIN)}, // the engine logs it, and nobody need wait for that

	"carers":       {mayRead, logsNothing, plain((*App).carers)},
	"findCarer":    {mayRead, logsNothing, sure((*App).findCarer)},
	"bearsOnFlag":  {mayRead, logsNothing, sure((*App).bearsOnFlag)},
	"shown":        {mayRead, logsNothing, sure((*App).noteShown)},
	"places":       {mayRead, logsNothing, asCheck((*check).places)},
	"reportItems":  {mayRead, logsNothing, atOnce((*App).reportItems)},
	"siteForms":    {mayRead, logsNothing, plain((*App).siteForms)},
	"labTests":     {mayRead, logsNothing, atOnce((*App).labTests)},
	"orderSets":    {mayRead, logsNothing, atOnce((*App).orderSets)},
	"drugNames":    {mayRead, logsNothing, atOnce((*App).drugNames)},
	"drugClasses":  {mayRead, logsNothing, atOnce((*App).drugClasses)},
	"readTime":     {mayRead, logsNothing, atOnce((*App).readTime)},
	"readNumber":   {mayRead, logsNothing, pure(words.ParseNumber)},
	"largestImage": {mayRead, logsNothing, pure(func(struct{}) (int, error) { return record.LargestImage, nil })},
	"unknown":      {mayRead, logsNothing, pure(unknown)},
}

// Call runs one of the screens' requests, with JSON in and out. web/app/types.d.ts describes them from the other side.
func (a *App) Call(method string, argument []byte) (_ []byte, err error) {
	defer contain.Panic(&err)
	row, listed := calls[method]
	if !listed {
		return nil, fmt.Errorf("the app has no call named %q", method)
	}
	if row.needs == anyDevice {
		return row.answer(a, argument)
	}
	a.mu.Lock()
	host := a.host
	a.mu.Unlock()
	switch {
	case host == nil:
		return nil, errNotJoined
	case row.needs == mayRead && !host.Status().Self.Role.Reads():
		return nil, errMayNotRead
	}
	answer, err := row.answer(a, argument)
	if err == nil {
		row.logs(host, argument)
	}
	return answer, err
}

// waiting adapts a request that may wait for a sync or a server, and so takes the app's lock only when it needs it.
func waiting[In, Out any](f func(*App, In) (Out, error)) answerer {
	return func(a *App, argument []byte) ([]byte, error) {
		var in In
		if _, takesNone := any(in).(struct{}); !takesNone {
			if err := json.Unmarshal(argument, &in); err != nil {
				return nil, err
			}
		}
		out, err := f(a, in)
		if err != nil {
			return nil, err
		}
		return json.Marshal(out)
	}
}

// atOnce adapts a request that has the app to itself until its answer is encoded.
func atOnce[In, Out any](f func(*App, In) (Out, error)) answerer {
	answer := waiting(f)
	return func(a *App, argument []byte) ([]byte, error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.host == nil { // it has just been closed
			return nil, errNotJoined
		}
		return answer(a, argument)
	}
}

func (a *App) answerStatus([]byte) ([]byte, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return json.Marshal(a.status())
}

// plain is sure for a request that takes no argument.
func plain[Out any](f func(*App) Out) answerer {
	return sure(func(a *App, _ struct{}) Out { return f(a) })
}

// pure adapts a request that needs nothing of the app.
func pure[In, Out any](f func(In) (Out, error)) answerer {
	return waiting(func(_ *App, in In) (Out, error) { return f(in) })
}

// asCheck adapts a check.
func asCheck[In, Out any](try func(*check, In) (Out, error)) answerer {
	return waiting(func(a *App, in In) (Out, error) { return checked(a, try)(in) })
}

// sure is atOnce for a request that cannot fail.
func sure[In, Out any](f func(*App, In) Out) answerer {
	return atOnce(func(a *App, in In) (Out, error) { return f(a, in), nil })
}
