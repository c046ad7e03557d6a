package main

import (
	"fmt"
	"os"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
)

// pinVariable is used in place of a flag, which other users of the machine could see.
const pinVariable = "LIFEBOAT_PIN"

// signIn does nothing if no carer is named.
func signIn(engine *phone.Phone, carer string) error {
	if carer == "" {
		return nil
	}
	if err := engine.SignIn(clock.System()(), carer, os.Getenv(pinVariable)); err != nil {
		return fmt.Errorf("cannot sign in as %q with the PIN in %s: %w", carer, pinVariable, err)
	}
	return nil
}
