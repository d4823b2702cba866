# Coordinators in a crowd
