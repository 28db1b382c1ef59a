# One command per machine
