package main

import (
	"testing"

	"github.com/hivelane/hivelane/internal/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }
