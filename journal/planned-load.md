# A plan for the load after a start
