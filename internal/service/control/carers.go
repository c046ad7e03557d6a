package control

import (
	"cmp"
	"context"
	"fmt"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/enrolment"
)

const (
	carersCommand       command[struct{}, []string]        = "/carers"
	addCarersCommand    command[CarerRequest, AddedCarers] = "/add-carers"
	removeCarersCommand command[[]string, struct{}]        = "/remove-carers"
	phoneRoleCommand    command[phoneRoleArgs, struct{}]   = "/phone-role"
)

// A CarerRequest adds carers to the roster. With NewPINs, it instead changes the PINs of carers who are there.
type CarerRequest struct {
	Carers  []enrolment.Carer `json:"carers"`
	NewPINs bool              `json:"new_pins"`
}

// AddedCarers is the only place where a drawn PIN is ever shown.
type AddedCarers struct {
	Carers []enrolment.Carer `json:"carers"`
	// Unchanged names those who were on the roster already, and keep their PINs.
	Unchanged []string `json:"unchanged"`
}

// Carers lists the names of the site's carers.
func (c *Client) Carers(ctx context.Context) ([]string, error) {
	return carersCommand.call(ctx, c, struct{}{})
}

func (h handlers) carers(ctx context.Context, _ struct{}) ([]string, error) {
	return query(ctx, h.backend, func(s *server.Server) []string { return s.Roster().CarerNames() })
}

// AddCarers changes nothing unless the whole request is sound.
func (c *Client) AddCarers(ctx context.Context, request CarerRequest) (AddedCarers, error) {
	if err := enrolment.CheckCarers(request.Carers); err != nil { // JSON would mangle a name that is not text
		return AddedCarers{}, err
	}
	return addCarersCommand.call(ctx, c, request)
}

func (h handlers) addCarers(ctx context.Context, request CarerRequest) (AddedCarers, error) {
	return AddCarers(request, h.onServer(ctx))
}

// AddCarers is Client.AddCarers for a server in this process, which it reaches through onServer. PINs are hashed off the
// server's thread.
func AddCarers(request CarerRequest, onServer OnServer) (added AddedCarers, err error) {
	err = onServer(func(s *server.Server) (err error) {
		if s.Term() == 0 {
			return server.ErrNotStamping // its roster may be incomplete
		}
		added, err = request.against(s.Roster())
		return err
	})
	if err != nil {
		return AddedCarers{}, err
	}
	hashed := make([]roster.Carer, len(added.Carers))
	for i := range added.Carers {
		if hashed[i], err = added.Carers[i].ForRoster(); err != nil {
			return AddedCarers{}, err
		}
	}
	return added, onServer(func(s *server.Server) error {
		if request.NewPINs {
			return s.ChangePINs(hashed)
		}
		return cmp.Or(s.RelistCarers(added.Unchanged), s.ChangeCarers(hashed))
	})
}

// against sorts the request's carers into those who get a PIN and those who keep theirs.
func (request CarerRequest) against(known *roster.Roster) (AddedCarers, error) {
	added := AddedCarers{Carers: []enrolment.Carer{}, Unchanged: []string{}}
	if err := enrolment.CheckCarers(request.Carers); err != nil {
		return added, err
	}
	for _, carer := range request.Carers {
		switch current, listed := known.Carer(carer.Name); {
		case request.NewPINs && !listed:
			return added, fmt.Errorf("no carer is named %q, so no PIN was changed", carer.Name)
		case request.NewPINs:
			added.Carers = append(added.Carers, enrolment.Carer{Name: current.Name, PIN: carer.PIN})
		case listed:
			added.Unchanged = append(added.Unchanged, current.Name)
		default:
			added.Carers = append(added.Carers, carer)
		}
	}
	return added, nil
}

// RemoveCarers takes carers off the roster.
func (c *Client) RemoveCarers(ctx context.Context, names []string) error {
	_, err := removeCarersCommand.call(ctx, c, names)
	return err
}

func (h handlers) removeCarers(ctx context.Context, names []string) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.RemoveCarers(names) })
}

type phoneRoleArgs struct {
	Phone string
	Role  roster.Role
}

// ChangeRole says what a phone may do.
func (c *Client) ChangeRole(ctx context.Context, phone string, role roster.Role) error {
	_, err := phoneRoleCommand.call(ctx, c, phoneRoleArgs{phone, role})
	return err
}

func (h handlers) changeRole(ctx context.Context, args phoneRoleArgs) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.ChangeRole(args.Phone, args.Role) })
}
