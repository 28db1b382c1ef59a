package client

import (
	"testing"
	"testing/synctest"
)

func TestCheckpointWriteOutlastsAnUnavailableShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := []error{ErrUnavailable, ErrUnavailable, nil}
		err := repeatCheckpointWrite(t.Context(), func() (answer error) {
			answer, answers = answers[0], answers[1:]
			return answer
		})
		if err != nil {
			t.Errorf("error = %v, expected a success at the third attempt", err)
		}
	})
}
