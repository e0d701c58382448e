"""Has Django write models for a table, and store and read rows by them. Argument: port."""

import io
import sys

import django
from django.conf import settings
from django.core.management import call_command

database = {"NAME": "winnow", "USER": "winnow", "HOST": "127.0.0.1", "PORT": sys.argv[1]}
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", **database}}, TIME_ZONE="UTC"
)
django.setup()
models = io.StringIO()
call_command("inspectdb", "trades", stdout=models)
source = models.getvalue()
print(*(line.strip() for line in source.splitlines() if " = models." in line), sep="\n")

made = {"__name__": __name__}
exec(source.replace("managed = False", "app_label = 'desk'"), made)
trades = made["Trades"]
rows = [
    trades(venue="X", trade_id=str(n % 3), business_time="2026-01-05 09:00Z", amount=n)
    for n in range(1, 6)
]
trades.objects.bulk_create(rows)
print(*trades.objects.order_by("trade_id").values_list("amount", flat=True))
