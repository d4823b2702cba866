# Spares
