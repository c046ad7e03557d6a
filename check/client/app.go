package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"time"

	"lifeboat/check/record"
)

// screensAddress finds the address that `phone app` prints, and the secret in it.
var screensAddress = regexp.MustCompile(`(http://\S+)/\?secret=(\S+)`)

// An App is one run of `lifeboat phone app`, used through the calls that its screens make.
type App struct {
	who, name   string
	url, secret string
	log         *record.Log
}

// StartApp starts cmd, and records its answers as those to the client who, enrolled as name.
func StartApp(cmd *exec.Cmd, log *record.Log, who, name string) (*App, error) {
	output, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if found := screensAddress.FindStringSubmatch(lines.Text()); found != nil {
			return &App{who: who, name: name, url: found[1], secret: found[2], log: log}, nil
		}
	}
	return nil, fmt.Errorf("the app of %s did not start: %w", who, cmd.Wait())
}

func (a *App) call(ctx context.Context, method, argument string, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.url+"/engine/lifeboat/"+method, strings.NewReader(argument))
	if err != nil {
		return err
	}
	request.Header = Bearer(a.secret)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s on %s: %d %s", method, a.who, response.StatusCode, body)
	case answer == nil:
		return nil
	}
	return json.Unmarshal(body, answer)
}

// Join enrols the app with an invitation.
func (a *App) Join(ctx context.Context, link string) error {
	return a.call(ctx, "join", string(quote(link)), nil)
}

// Send records a form, and gives its id. The write is local once the app has answered.
func (a *App) Send(ctx context.Context, w Write) (string, error) {
	w.Form = true
	a.log.Add(record.Record{Who: a.who, Sent: w.sent(a.name)})
	told := record.Told{Ref: w.Ref, State: record.Local}
	if err := a.call(ctx, "write", w.line(), &told.ID); err != nil {
		return "", err
	}
	a.log.Add(record.Record{Who: a.who, Told: &told})
	return told.ID, nil
}

// Look does what an open chart does to refresh itself, and records what it then shows.
func (a *App) Look(ctx context.Context, patient Entity) (record.Screen, error) {
	began := time.Now()
	screen := record.Screen{Entity: patient.String()}
	if err := a.call(ctx, "work", `{"visible":true}`, nil); err != nil {
		return screen, err
	}
	var chart struct {
		Timeline []struct {
			ID      string
			Missing bool
		}
		Orders []struct {
			DueState   string `json:"due_state"`
			UnknownWhy string `json:"unknown_why"`
		}
		Unheard []struct{ Name string }
	}
	if err := a.call(ctx, "chart", fmt.Sprintf(`{"key":%s,"lines":10000}`, quote(patient.Key)), &chart); err != nil {
		return screen, err
	}
	for _, line := range chart.Timeline {
		if !line.Missing {
			screen.IDs = append(screen.IDs, line.ID)
		}
	}
	for _, order := range chart.Orders {
		screen.PlainlyDue = screen.PlainlyDue || order.DueState == "yes"
		screen.Doubt = cmp.Or(screen.Doubt, order.UnknownWhy)
	}
	for _, phone := range chart.Unheard {
		screen.Unheard = append(screen.Unheard, phone.Name)
	}
	screen.Took = time.Since(began).Milliseconds()
	a.log.Add(record.Record{Who: a.who, Screen: &screen})
	return screen, nil
}
