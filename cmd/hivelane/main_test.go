package main

import (
	"testing"

	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }
