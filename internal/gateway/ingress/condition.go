package ingress

import (
	"cmp"
	"errors"

	"github.com/hivelane/hivelane/internal/wire"
)

// cutCondition returns the wire.PublishCommand.ExpectedRetained of a conditional publish, and its other headers.
func (i *Ingress) cutCondition(publish *Publish) (expected wire.Position, headers wire.Headers, err error) {
	if publish.Flags&wire.PublishRetain == 0 {
		return expected, nil, errors.New("a conditional publish must be retained")
	}
	expected, headers, err = publish.Headers.CutCondition()
	return cmp.Or(expected, wire.AbsentRetained), headers, err
}
