package control

import (
	"reflect"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

// A broker sends only the replicas that are not equivalent to those of its previous report.
func TestEveryFieldButRetainedBytesDistinguishesReplicaReports(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[assignment.ReplicaReport]()) {
		var changed assignment.ReplicaReport
		switch value := reflect.ValueOf(&changed).Elem().FieldByIndex(field.Index); {
		case value.CanUint():
			value.SetUint(1)
		case value.CanInt():
			value.SetInt(1)
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		default:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		}
		checkEqual(t, "equivalence despite "+field.Name, AreReplicasEquivalent(assignment.ReplicaReport{}, changed), field.Name == "RetainedBytes")
	}
}
