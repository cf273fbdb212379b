# The test of `doctor` ran two clusters in a guest that could hardly carry one
