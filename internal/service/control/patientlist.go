package control

import (
	"context"

	"lifeboat/internal/service/patientlist"
)

const patientListCommand command[patientlist.Request, patientlist.Result] = "/patient-list"

// ImportPatients says what is understood of a list of patients and, unless it is a dry run, registers the new ones.
func (c *Client) ImportPatients(ctx context.Context, request patientlist.Request) (patientlist.Result, error) {
	return patientListCommand.call(ctx, c, request)
}

func (h handlers) importPatients(ctx context.Context, request patientlist.Request) (result patientlist.Result, err error) {
	err = retry(ctx, func() (err error) {
		result, err = patientlist.Import(ctx, h.backend, h.patients, request)
		return err
	})
	return result, err
}
